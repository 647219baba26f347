use super::*;
use datafusion::arrow::array::{Decimal128Array, FixedSizeBinaryArray, Int32Array, Int64Array};
use datafusion::arrow::util::display::array_value_to_string;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::physical_plan::{collect, displayable};
use datafusion::prelude::{SessionConfig, SessionContext};
use rand::{Rng, SeedableRng, rngs::StdRng};
use sql::exact::{distinct::CountDistinct, sum::Summing};

fn table(rows: usize) -> RecordBatch {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut column = |values: i64| -> Vec<_> {
        (0..rows).map(|_| Some(rng.random_range(-1..values)).filter(|_| rng.random_bool(0.95))).collect()
    };
    // They differ in one word, each in another, and one is all zeros like a NULL.
    let bytes = |values: Vec<Option<i64>>, width: usize| {
        let value = |nth: i64| {
            let mut bytes = vec![0; width];
            bytes[nth as usize % (width / 4) * 4..][..4].copy_from_slice(&(nth as i32).to_le_bytes());
            bytes
        };
        let values = values.into_iter().map(|nth| nth.map(value));
        Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(values, width as i32).unwrap()) as ArrayRef
    };
    let wholes = Decimal128Array::from_iter(column(9).into_iter().map(|it| it.map(|it| i128::from(it) << 70)));
    RecordBatch::try_from_iter([
        ("address", bytes(column(3000), 20)),
        ("hash", bytes(column(20), 32)),
        ("small", Arc::new(Int32Array::from_iter(column(5).into_iter().map(|it| it.map(|it| it as i32))))),
        ("whole", Arc::new(wholes.with_data_type(sql::exact::WHOLE))),
        ("sparse", Arc::new(Int64Array::from(column(20 * rows as i64)))),
        ("id", Arc::new(Int64Array::from_iter_values(0..rows as i64))),
    ])
    .unwrap()
}

async fn rows(table: &RecordBatch, sql: &str, partitions: usize, memory: usize, is_quick: bool) -> Vec<String> {
    let pool = datafusion::execution::memory_pool::FairSpillPool::new(memory);
    let runtime = RuntimeEnvBuilder::new().with_memory_pool(Arc::new(pool)).build_arc().unwrap();
    let config = SessionConfig::new().with_target_partitions(partitions).with_batch_size(1000);
    let session = SessionContext::new_with_config_rt(config, runtime);
    session.register_udaf(Summing::Sum.into());
    session.register_udaf(CountDistinct.into());
    session.register_batch("t", table.clone()).unwrap();
    let mut plan = session.sql(sql).await.unwrap().create_physical_plan().await.unwrap();
    if is_quick {
        plan = with_quick_groups(plan).unwrap();
        assert!(!plan.exists(|step| Ok(step.is::<AggregateExec>())).unwrap(), "{}", displayable(&*plan).indent(false));
    }
    let mut rows = Vec::new();
    for batch in collect(plan, session.task_ctx()).await.unwrap() {
        let cells = |row| batch.columns().iter().map(move |column| array_value_to_string(column, row).unwrap());
        rows.extend((0..batch.num_rows()).map(|row| cells(row).collect::<Vec<_>>().join(",")));
    }
    rows.sort();
    rows
}

#[tokio::test]
async fn groups_are_datafusions_own() {
    let table = table(6000);
    for keys in ["address", "hash", "small", "id", "whole, small", "address, hash", "small, sparse, id / 2, address"] {
        let totals = "count(*), sum(sparse) filter (where small > 1), max(id), count_distinct(hash)";
        let sql = format!("select {keys}, {totals} from t group by {keys}");
        let expected = rows(&table, &sql, 1, usize::MAX, false).await;
        for partitions in [1, 3] {
            assert_eq!(rows(&table, &sql, partitions, usize::MAX, true).await, expected, "{sql}");
        }
    }
}

#[tokio::test]
async fn groups_that_hardly_repeat_or_do_not_fit_are_all_there() {
    let table = table(2 * TRIAL_GROUPS + 30_000);
    let sql = "select sparse, count(*), sum(id) filter (where small > 1) from t group by 1";
    let expected = rows(&table, sql, 1, usize::MAX, false).await;
    // With about 1.3 rows to a group, a partial step goes on in small rounds.
    let few = "select id * 3 / 4, count(*), sum(sparse) from t group by 1";
    let longer = self::table(3 * TRIAL_GROUPS);
    assert!(rows(&longer, few, 2, usize::MAX, true).await == rows(&longer, few, 1, usize::MAX, false).await);
    for (partitions, memory) in [(2, usize::MAX), (1, 4 << 20), (2, 16 << 20)] {
        assert!(rows(&table, sql, partitions, memory, true).await == expected, "{partitions}, {memory}");
    }
}
