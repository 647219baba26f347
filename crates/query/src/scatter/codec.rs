//! A fragment as bytes: DataFusion's protobuf, with our scan and functions as JSON inside it.

use crate::exact::{function::Exact, sum::Summing};
use crate::tables::scan::{Piece, ScanExec, Source};
use bytes::Bytes;
use datafusion::common::{DataFusionError, Result, not_impl_err};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::{AggregateUDF, ScalarUDF};
use datafusion::physical_plan::ExecutionPlan;
use datafusion_proto::bytes::{
    physical_plan_from_bytes_with_extension_codec, physical_plan_to_bytes_with_extension_codec,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use serde::{Serialize, de::DeserializeOwned};
use std::{fmt, sync::Arc};

/// The bytes leave out which pieces are read, and a decoded fragment reads these, as one partition.
pub(super) struct Codec {
    pub source: Source,
    pub pieces: Arc<[Piece]>,
}

impl Codec {
    pub fn encode(&self, fragment: Arc<dyn ExecutionPlan>) -> Result<Bytes> {
        physical_plan_to_bytes_with_extension_codec(fragment, self)
    }

    pub fn decode(&self, bytes: &[u8], context: &TaskContext) -> Result<Arc<dyn ExecutionPlan>> {
        physical_plan_from_bytes_with_extension_codec(bytes, context, self)
    }
}

fn write(value: Option<&impl Serialize>, out: &mut Vec<u8>) -> Result<()> {
    value.map_or(Ok(()), |value| {
        serde_json::to_writer(out, value).map_err(|error| DataFusionError::External(error.into()))
    })
}

fn read<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    serde_json::from_slice(bytes).map_err(|error| DataFusionError::External(error.into()))
}

impl fmt::Debug for Codec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Codec")
    }
}

impl PhysicalExtensionCodec for Codec {
    fn try_encode(
        &self,
        node: Arc<dyn ExecutionPlan>,
        out: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        match node.downcast_ref::<ScanExec>() {
            Some(scan) => write(Some(&scan.reading), out),
            None => not_impl_err!("{} cannot be sent", node.name()),
        }
    }

    fn try_decode(
        &self,
        bytes: &[u8],
        _: &[Arc<dyn ExecutionPlan>],
        _: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(ScanExec::new(self.source.clone(), read(bytes)?, self.pieces.clone(), 1)?))
    }

    fn try_encode_udf(&self, function: &ScalarUDF, out: &mut Vec<u8>) -> Result<()> {
        write(function.inner().downcast_ref::<Exact>(), out)
    }

    fn try_decode_udf(&self, _: &str, bytes: &[u8]) -> Result<Arc<ScalarUDF>> {
        Ok(Arc::new(read::<Exact>(bytes)?.into()))
    }

    fn try_encode_udaf(&self, function: &AggregateUDF, out: &mut Vec<u8>) -> Result<()> {
        write(function.inner().downcast_ref::<Summing>(), out)
    }

    fn try_decode_udaf(&self, _: &str, bytes: &[u8]) -> Result<Arc<AggregateUDF>> {
        Ok(Arc::new(read::<Summing>(bytes)?.into()))
    }
}
