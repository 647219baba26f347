//! A fragment as bytes: DataFusion's protobuf, with our functions and the numbers of its inputs as JSON inside it.

use super::Plan;
use super::input::{InputExec, Origin};
use bytes::Bytes;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DataFusionError, Result, internal_datafusion_err, not_impl_err};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::{AggregateUDF, ScalarUDF};
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, SlidingAggregateWindowExpr};
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{WindowExpr, displayable, execution_plan::replace_children_if_necessary};
use datafusion_proto::bytes::{
    physical_plan_from_bytes_with_extension_codec, physical_plan_to_bytes_with_extension_codec,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use sql::exact::{function::Exact, sum::Summing};
use std::sync::Arc;

/// Each step is sent by itself, after its inputs. Protobuf would decode only so many within each other.
#[derive(Serialize, Deserialize)]
enum Step {
    Input(usize),
    /// It reads the last few of the steps before it that are still unread.
    Over(usize, Bytes),
}

/// Each leaf of `fragment` must be an [`Origin::Nth`].
pub(super) fn encode(fragment: Plan) -> Result<Bytes> {
    let mut steps = Vec::new();
    fragment.transform_up(|step| {
        steps.push(match InputExec::origin(&step) {
            Some(Origin::Nth(nth)) => Step::Input(*nth),
            _ => Step::Over(step.children().len(), encode_step(&step)?),
        });
        Ok(Transformed::no(step))
    })?;
    postcard::to_stdvec(&steps).map(Bytes::from).map_err(|error| DataFusionError::External(error.into()))
}

pub(super) fn decode(bytes: &[u8], inputs: Vec<Plan>, context: &TaskContext) -> Result<Plan> {
    let steps: Vec<Step> = postcard::from_bytes(bytes).map_err(|error| DataFusionError::External(error.into()))?;
    let mut unread = Vec::new();
    for step in steps {
        let plan = match step {
            Step::Input(nth) => inputs.get(nth).cloned().ok_or_else(lacking_input)?,
            Step::Over(count, bytes) => {
                decode_step(&bytes, unread.split_off(unread.len().saturating_sub(count)), context)?
            }
        };
        unread.push(plan);
    }
    unread.pop().ok_or_else(lacking_input)
}

fn lacking_input() -> DataFusionError {
    internal_datafusion_err!("a fragment lacks an input")
}

/// `step`, over inputs that are only their numbers.
fn alone(step: &Plan) -> Result<Plan> {
    let input = |(nth, below): (usize, &Plan)| InputExec::plan(below.schema(), 0, Origin::Nth(nth));
    replace_children_if_necessary(step.clone(), step.children().into_iter().enumerate().map(input).collect())
}

fn encode_step(step: &Plan) -> Result<Bytes> {
    physical_plan_to_bytes_with_extension_codec(alone(step)?, &Codec(Vec::new()))
}

fn decode_step(bytes: &[u8], inputs: Vec<Plan>, context: &TaskContext) -> Result<Plan> {
    physical_plan_from_bytes_with_extension_codec(bytes, context, &Codec(inputs))
}

/// Whether one step, whatever is below it, arrives as it was. The encoding can lose things without a word, such as the
/// high bits of a limit.
pub(super) fn can_be_sent(step: &Plan, context: &TaskContext) -> bool {
    let shown = |step: &Plan| {
        let windows: Vec<_> = windows(step).unwrap_or_default().iter().map(without_aggregate).collect();
        // A cast arrives without its own word on NULLs, which changes no value.
        let types: Vec<_> = step.schema().fields().iter().map(|field| field.data_type().clone()).collect();
        (displayable(&**step).indent(false).to_string(), types, windows)
    };
    let arrives = || {
        let sent = alone(step)?;
        let inputs = sent.children().into_iter().cloned().collect();
        Result::<_>::Ok(shown(&decode_step(&encode_step(step)?, inputs, context)?) == shown(&sent))
    };
    arrives().unwrap_or(false)
}

/// All of a window, which a plan does not show. Its aggregate arrives with a wider schema, and is left out.
fn without_aggregate(window: &Arc<dyn WindowExpr>) -> String {
    let plain = window.as_any().downcast_ref().map(PlainAggregateWindowExpr::get_aggregate_expr);
    let aggregate = plain.or(window.as_any().downcast_ref().map(SlidingAggregateWindowExpr::get_aggregate_expr));
    let all = format!("{window:?}");
    aggregate.map(|aggregate| all.replace(&format!("{aggregate:?}"), "")).unwrap_or(all)
}

/// What `step` computes, if it is one of the two kinds of window.
pub(super) fn windows(step: &Plan) -> Option<&[Arc<dyn WindowExpr>]> {
    let bounded = step.downcast_ref().map(BoundedWindowAggExec::window_expr);
    bounded.or_else(|| step.downcast_ref().map(WindowAggExec::window_expr))
}

/// Has the inputs that a decoded step reads.
#[derive(Debug)]
struct Codec(Vec<Plan>);

fn write(value: Option<&impl Serialize>, out: &mut Vec<u8>) -> Result<()> {
    value.map_or(Ok(()), |value| {
        serde_json::to_writer(out, value).map_err(|error| DataFusionError::External(error.into()))
    })
}

fn read<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    serde_json::from_slice(bytes).map_err(|error| DataFusionError::External(error.into()))
}

impl PhysicalExtensionCodec for Codec {
    fn try_encode(&self, node: Plan, out: &mut Vec<u8>, _: &dyn PhysicalProtoConverterExtension) -> Result<()> {
        match InputExec::origin(&node) {
            Some(Origin::Nth(nth)) => write(Some(nth), out),
            _ => not_impl_err!("{} cannot be sent", node.name()),
        }
    }

    fn try_decode(
        &self,
        bytes: &[u8],
        _: &[Plan],
        _: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Plan> {
        self.0.get(read::<usize>(bytes)?).cloned().ok_or_else(lacking_input)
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
