//! DataFusion's own functions, called as ours so that they get their rows in [slices](super::slices).

use super::sizes::{is_short, is_unbounded};
use super::{function::Exact, slices::Cost};
use datafusion::common::ExprSchema;
use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::{Expr, ExprSchemable, ScalarUDF};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

/// These are known to read each argument once. Any other may read one again for each byte of another, as `btrim` does.
const LINEAR: [&str; 13] = [
    "array_element",
    "array_length",
    "array_slice",
    "coalesce",
    "concat",
    "concat_ws",
    "greatest",
    "least",
    "make_array",
    "nullif",
    "starts_with",
    "struct",
    "substr",
];
/// So many short arguments cannot make much of a batch.
const FEW_ARGUMENTS: usize = 8;

static BY_NAME: LazyLock<HashMap<String, Arc<ScalarUDF>>> = LazyLock::new(|| {
    SessionStateDefaults::default_scalar_functions().into_iter().map(|it| (it.name().into(), it)).collect()
});

/// It is sent to other nodes as its name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Library(pub(super) Arc<ScalarUDF>);

impl Library {
    fn of(function: &ScalarUDF) -> Option<Self> {
        BY_NAME.get(function.name()).cloned().map(Self)
    }

    pub(super) fn cost(&self) -> Cost {
        if LINEAR.contains(&self.0.name()) { Cost::Sum } else { Cost::Product }
    }
}

fn long_arguments(args: &[Expr], schema: &dyn ExprSchema) -> usize {
    args.iter().filter(|arg| !is_short(arg) && arg.get_type(schema).is_ok_and(|it| is_unbounded(&it))).count()
}

/// A call in a new plan. The optimiser works constants out, so one that two of those could make slow is ours at once.
pub(crate) fn call(function: &ScalarUDF, args: Vec<Expr>, schema: &dyn ExprSchema) -> Expr {
    match Library::of(function).filter(|it| it.cost() == Cost::Product && long_arguments(&args, schema) > 1) {
        Some(ours) => Exact::Library(ours).call(args),
        None => function.call(args),
    }
}

/// What stands for `function` in a finished plan, if these arguments can be long.
pub(crate) fn sliced(function: &ScalarUDF, args: &[Expr], schema: &dyn ExprSchema) -> Option<Exact> {
    let is_theirs = function.inner().downcast_ref::<Exact>().is_none();
    let is_needed = is_theirs && (args.len() > FEW_ARGUMENTS || args.len() > 1 && long_arguments(args, schema) > 0);
    Library::of(function).filter(|_| is_needed).map(Exact::Library)
}

impl From<Library> for String {
    fn from(function: Library) -> Self {
        function.0.name().into()
    }
}

impl TryFrom<String> for Library {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        BY_NAME.get(&name).cloned().map(Self).ok_or_else(|| format!("there is no function {name}"))
    }
}
