//! Exported files hold the whole answer and its bound.

use crate::fixture::*;
use bytes::Bytes;
use futures::{TryStreamExt, stream::BoxStream};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use query::{Ask, QueryError};

pub async fn whole(parts: BoxStream<'static, Result<Bytes, QueryError>>) -> Result<Vec<u8>, QueryError> {
    Ok(parts.try_collect::<Vec<_>>().await?.concat())
}

#[tokio::test]
async fn csv_defuses_formulas_and_keeps_negative_amounts() {
    let cluster = Cluster::new().await;
    let sql = r#"select -1e21 as "=a", -5 as b, '=1+1' as c, '-2+3' as d, ' @x,"y"' as e, null as f"#;
    let csv = whole(cluster.answer(sql, at(7)).await.unwrap().csv()).await.unwrap();
    let view = ledger::Ledger::view(&*cluster.ledger);
    let bound = format!(
        "certified at block 7 {} (funds version 1; decoder version {1}; final) [funds 1:{2:.18} tokens 0:{4:.18} decoder {1}:{3:.18} chain 7447]",
        header(7).hash(),
        simulator().abis().len(),
        view.funds.digest(view.funds.version).to_string(),
        view.decoders.digest(view.decoders.active).to_string(),
        view.tokens.digest(view.tokens.version).to_string(),
    );
    let row = r#"-1000000000000000000000,-5,'=1+1,'-2+3,"' @x,""y""",,"#;
    assert_eq!(String::from_utf8(csv).unwrap(), format!("'=a,b,c,d,e,f,{bound}\n{row}\n"));
}

#[tokio::test]
async fn parquet_holds_exact_text_and_the_bound() {
    let cluster = Cluster::new().await;
    let sql = format!("select amount, amount, sender, block_time from transfers where token = '{EDGE}' order by block");
    let file = whole(cluster.answer(&sql, provisional()).await.unwrap().parquet()).await.unwrap();
    let reader = ParquetRecordBatchReaderBuilder::try_new(Bytes::from(file)).unwrap();
    let bound: serde_json::Value = serde_json::from_str(&reader.schema().metadata()["ledgerproof.bound"]).unwrap();
    assert_eq!((bound["certified"].as_bool(), bound["block"].as_u64()), (Some(false), Some(LINKED)));
    assert_eq!(bound["chain_id"], 7447);
    let rows = reader.build().unwrap().next().unwrap().unwrap();
    let column = |name| query::text(&rows[name]).unwrap().iter().flatten().map(String::from).collect::<Vec<_>>();
    assert_eq!(column("amount_2"), edge_amounts().iter().map(ToString::to_string).collect::<Vec<_>>());
    assert_eq!(column("sender")[0], ALICE);
    assert_eq!(column("block_time")[0].parse::<jiff::Timestamp>().unwrap(), time(10, 0));
}

/// The block that a Parquet file names, and the one to resume after.
pub async fn ends_of(cluster: &Cluster, sql: &str, ask: Ask) -> (u64, Option<u64>) {
    let file = whole(cluster.answer(sql, ask).await.unwrap().parquet()).await.unwrap();
    let reader = ParquetRecordBatchReaderBuilder::try_new(Bytes::from(file)).unwrap();
    let bound: serde_json::Value = serde_json::from_str(&reader.schema().metadata()["ledgerproof.bound"]).unwrap();
    let block = bound["block"].as_u64().unwrap();
    assert_eq!(bound["block_hash"], header(block).hash().to_string(), "{sql}");
    assert_eq!(bound["time"], time(block, 0).to_string(), "{sql}");
    (block, bound["resume_after"].as_u64())
}

#[tokio::test]
async fn an_export_names_the_last_block_that_it_reads_and_where_to_resume() {
    let cluster = Cluster::new().await;
    let midnight = "2025-12-25T00:00Z".parse().unwrap();
    let eve = (0..W).rfind(|&block| time(block, 0) < midnight).unwrap();
    let cases = [
        ("transfers", W, Some(W)),
        ("transfers where block >= 100", W, Some(W)),
        ("transfers where block <= 100", 100, Some(100)),
        ("transfers where block between 50 and 100 and block < 300", 100, Some(100)),
        ("transfers where block / 100 = 2", 299, Some(299)),
        ("transfers where block < 0", 0, None),
        ("transfers where block_time < '2025-12-25'", eve, Some(eve)),
        ("transfers where to_char(block_time, 'YYYY-MM-DD') = '2025-12-24' and block <= 500", eve, Some(eve)),
        (&format!("transfers where block_time <= '{}'", time(77, 0)), 77, Some(77)),
        ("transfers t join blocks b using (block) where t.block < 100", 99, Some(99)),
        ("blocks b left join transfers t on t.block = b.block and t.block < 100", W, Some(99)),
        ("transfers where block <= 100 and token in (select token from approvals)", W, Some(100)),
        ("blocks where block <= 100 union all select * from blocks where block <= 200", 200, Some(100)),
        ("blocks b left join transfers t using (block) where b.block between 50 and 100", 100, Some(100)),
        ("transfers where token in (select token from approvals where block between 50 and 100)", W, Some(100)),
        ("blocks where time::text like '2025-12-24%'", eve, Some(eve)),
        ("transfers where block <= 100 or amount > 5", W, Some(100)),
        ("transfers where block <= (select max(block) - 100 from blocks)", W, None),
        ("transfers where block::text like '1_'", W, None),
        ("transfers where block <= 100 order by block limit 5", 100, None),
    ];
    for (rows, block, resume_after) in cases {
        let sql = format!("select * from {rows}");
        assert_eq!(ends_of(&cluster, &sql, Ask::default()).await, (block, resume_after), "{sql}");
        let count =
            async |ask| cluster.ask(&format!("select count(*) from ({sql}) t"), ask).await.unwrap()["rows"].take();
        assert_eq!(count(Ask { so_far: true, ..at(block) }).await, count(Ask::default()).await, "{sql}");
    }
    let early = Ask { so_far: true, ..at(50) };
    assert_eq!(ends_of(&cluster, "select * from blocks where block <= 100", early).await, (50, Some(50)));
}

/// Each stops before the end of block 400.
const SHORT_ROWS: &str = "blocks where block <= (select count(*) from funds) and block <= 400
blocks where block <= (select min(from_block) from funds) and block <= 400
blocks where block <= 400 and time < (select time from blocks where block = 400)
blocks where block <= 400 and block::text < '2'
blocks where block <= 400 and block <> 400
blocks where block <= 400 and nullif(block, 400) is not null
events where (block, tx_index, event_index) <= (400, 0, 0)
events where (block, tx_index) between (100, 0) and (400, 0)
(select block, row_number() over (order by block) as n from blocks where block <= 400) b where n <= 100
(select distinct on (tx_count) * from blocks where block <= 400 order by tx_count, block) b
blocks where time::date = '2025-12-24' and extract(hour from time) < 9
blocks where time::text like '2025-12-2_ 00%' and block <= 400
blocks where block <= (select min(n) from (values (100), (400)) v(n))
blocks where block in (select n from generate_series(0, 400) s(n) where n <= 100)
blocks where (block > 300) = false
blocks where case when block > 300 then false else true end
blocks b where not exists (select from blocks c where c.block = b.block and c.block > 300)
blocks b where (select count(*) from blocks c where c.block = b.block and c.block > 300) = 0
blocks where hash not in (select hash from blocks where block > 300)
(select block from blocks except select block from blocks where block > 300) b
blocks b left join blocks c on c.block = b.block and c.block > 300 where c.block is null
(select block from blocks group by block having count(*) filter (where block > 300) = 0) b";

#[tokio::test]
async fn an_export_is_for_resuming_only_if_plain_limits_alone_end_its_rows() {
    let (cluster, mut faults) = (Cluster::new().await, Vec::new());
    for rows in SHORT_ROWS.lines() {
        let sql = format!("select * from {rows}");
        if let (_, Some(block)) = ends_of(&cluster, &sql, Ask::default()).await {
            faults.push(format!("{rows}: {block}"));
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
}

#[tokio::test]
async fn a_csv_heading_says_where_its_rows_end_and_whether_they_are_final() {
    let cluster = Cluster::new().await;
    for (limit, block, remarks) in [
        ("where block <= 100", 100, &*format!("; bound 511 {}; final) [", header(W).hash())),
        ("", W, "; so far, through block 511) ["),
        ("limit 5", W, "; not for resuming; so far, through block 511) ["),
        ("where block < 9 or tx_count = 1", W, "; resume after block 8; so far, through block 511) ["),
    ] {
        let answer = cluster.answer(&format!("select block from blocks {limit}"), Ask::default()).await.unwrap();
        let file = String::from_utf8(whole(answer.csv()).await.unwrap()).unwrap();
        let heading = file.lines().next().unwrap();
        let quote = if remarks.contains(',') { "\"" } else { "" };
        assert!(heading.starts_with(&format!("block,{quote}certified at block {block} ")), "{heading}");
        assert!(heading.contains(remarks) && heading.ends_with(&format!("]{quote}")), "{heading}");
    }
}

#[tokio::test]
async fn an_export_that_fails_midway_ends_with_the_error() {
    let cluster = Cluster::new().await;
    let answer = async || cluster.answer("select 1 / (block - 400) from events", Ask::default()).await.unwrap();
    assert_eq!(whole(answer().await.csv()).await.unwrap_err().code(), "invalid");
    assert_eq!(whole(answer().await.parquet()).await.unwrap_err().code(), "invalid");
}

/// A spreadsheet may split at semicolons or tabs, and one that does not split at commas sees no quoted cell either.
#[test]
fn no_piece_of_a_csv_line_starts_a_formula_wherever_it_is_split() {
    let written = |cell: &str| {
        let mut csv = query::Csv::new(["1", cell], None);
        String::from_utf8(csv.take().into()).unwrap()
    };
    for separator in [";", "\t", "\n", "\r", "; ", ";\""] {
        for formula in ["=6*7", "+A1", "-A1", "@SUM(A1)"] {
            let line = written(&format!("oak{separator}{formula};"));
            let mut pieces = line.split([';', '\t', '\n', '\r']).map(|piece| piece.trim_start_matches([' ', '"']));
            assert!(line.starts_with("1,\"oak") && !pieces.any(|piece| piece.starts_with(formula)), "{line:?}");
        }
    }
    for cell in ["a;b", "a;-5;-1.5", "[1,-2]", "a,=b", "x=1;y=2"] {
        assert_eq!(written(cell), format!("1,\"{cell}\"\n"));
    }
    assert_eq!(query::Csv::new([""], None).take(), "\"\"\n");
}

#[tokio::test]
async fn parquet_with_no_column_is_refused() {
    let cluster = Cluster::new().await;
    let answer = cluster.answer("select from blocks where block < 3", Default::default()).await.unwrap();
    let error = whole(answer.parquet()).await.unwrap_err();
    assert_eq!((error.code(), &*error.to_string()), ("invalid", "a Parquet file needs a column: select one"));
}
