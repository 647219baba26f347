//! A panic fails its query, with an error that does not ask the client to try again.

use crate::fixture::*;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::catalog::{MemorySchemaProvider, SchemaProvider, streaming::StreamingTable};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::{stream::RecordBatchStreamAdapter, streaming::PartitionStream};
use std::sync::Arc;

#[derive(Debug)]
struct Panicking(SchemaRef);

impl PartitionStream for Panicking {
    fn schema(&self) -> &SchemaRef {
        &self.0
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        Box::pin(RecordBatchStreamAdapter::new(self.0.clone(), futures::stream::poll_fn(|_| panic!("planted"))))
    }
}

#[tokio::test]
async fn a_panic_is_an_internal_error_and_the_node_goes_on() {
    let columns = Arc::new(Schema::new(vec![Field::new("k", DataType::Int64, true)]));
    let table = StreamingTable::try_new(columns.clone(), vec![Arc::new(Panicking(columns))]).unwrap();
    let schema = Arc::new(MemorySchemaProvider::new());
    schema.register_table("rows".into(), Arc::new(table)).unwrap();
    for cluster in [Cluster::new().await, Cluster::wide().await] {
        let session = cluster.engine().session(cluster.engine().pin(Default::default()).await.unwrap(), &user(None));
        session.add_schema("broken", schema.clone());
        for sql in [
            "select k from broken.rows",
            "select k, count(*) from broken.rows group by k",
            "select count(*) from broken.rows join blocks on k = tx_count",
            "select count(*) from broken.rows join blocks on k <> tx_count",
        ] {
            let error = async { to_json(session.run(sql, Vec::new()).await?).await }.await.unwrap_err();
            assert_eq!((error.code(), error.http_status()), ("internal", 500), "{sql}: {error}");
        }
        cluster.expect(&[("select count(*) from blocks", "512")]).await;
    }
}
