//! Column names as PostgreSQL gives them. DataFusion's are its own notation, and it refuses two that are alike.

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList, FunctionArguments, Ident, ObjectName,
    OrderByKind, Query, SelectItem, SetExpr,
};
use std::collections::HashSet;

/// Stands between the name that a client sees and the number that makes it unique within the plan.
const SEPARATOR: char = '\u{1f}';

/// The unnamed columns that the rest of a query may refer to. Other names could hide a column of the input.
const BARE_NAMES: [&str; 5] = ["count", "sum", "avg", "min", "max"];

/// The name that a client sees.
pub(crate) fn shown(name: &str) -> &str {
    name.split(SEPARATOR).next().unwrap_or(name)
}

/// The name that an identifier stands for: in lower case, unless it is quoted.
pub fn normalized(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_lowercase() }
}

pub(super) fn name_of(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(ident) => Some(normalized(ident)),
        Expr::CompoundIdentifier(path) => path.last().map(normalized),
        Expr::Function(call) => call.name.0.last()?.as_ident().map(normalized),
        Expr::Cast { expr, .. } | Expr::Nested(expr) => name_of(expr),
        _ => None,
    }
}

/// Gives an alias to each computed or repeated column that has none.
pub(crate) fn name_columns(items: &mut [SelectItem]) {
    let is_star = |item: &SelectItem| match item {
        SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) => options.to_string().is_empty(),
        _ => false,
    };
    let stars: Vec<String> =
        items.iter().filter(|item| is_star(item)).map(|star| star.to_string().to_lowercase()).collect();
    let is_in_star = |column: &str| stars.iter().any(|star| column.starts_with(star.trim_end_matches('*')));
    let given_name = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(normalized(alias)),
        SelectItem::UnnamedExpr(column @ (Expr::Identifier(_) | Expr::CompoundIdentifier(_))) => name_of(column),
        _ => None,
    };
    let (mut names, mut columns): (HashSet<_>, _) = (items.iter().filter_map(given_name).collect(), HashSet::new());
    for (nth, item) in items.iter_mut().enumerate() {
        let SelectItem::UnnamedExpr(expr) = item else { continue };
        let is_column = matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
        let written = expr.to_string().to_lowercase();
        if is_column && !is_in_star(&written) && columns.insert(written) {
            continue;
        }
        let name = name_of(expr).unwrap_or_else(|| "?column?".into());
        let is_bare = matches!(expr, Expr::Function(_)) && BARE_NAMES.contains(&&*name) && names.insert(name.clone());
        let alias = Ident::with_quote('"', if is_bare { name } else { format!("{name}{SEPARATOR}{nth}") });
        *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
    }
}

/// `ORDER BY (1)` means the first result, as it does without the parentheses.
pub(super) fn unwrap_keys(query: &mut Query) {
    if let Some(OrderByKind::Expressions(keys)) = query.order_by.as_mut().map(|order| &mut order.kind) {
        for key in keys {
            while let Expr::Nested(inner) = &key.expr {
                key.expr = Expr::clone(inner);
            }
        }
    }
}

/// Points sort keys at the results that they mean. A bare name means a result before a column, also one whose alias
/// [`name_columns`] made up. A key that repeats a result means it too: DataFusion would look for the key's columns
/// among the results first, and under `DISTINCT` it finds a key only by its name.
pub(crate) fn name_sort_keys(query: &mut Query) {
    let (SetExpr::Select(select), Some(order)) = (&*query.body, &mut query.order_by) else { return };
    let OrderByKind::Expressions(keys) = &mut order.kind else { return };
    let aliased = || {
        select.projection.iter().filter_map(|item| match item {
            SelectItem::ExprWithAlias { expr, alias } => Some((expr, alias)),
            _ => None,
        })
    };
    let is_named = |item: &SelectItem, name: &str| match item {
        SelectItem::ExprWithAlias { alias, .. } => normalized(alias) == name,
        SelectItem::UnnamedExpr(column) => name_of(column).is_some_and(|own| own == name),
        _ => true,
    };
    for key in keys {
        let result = match &key.expr {
            Expr::Identifier(name) if !select.projection.iter().any(|item| is_named(item, &normalized(name))) => {
                aliased().find(|(_, alias)| shown(&alias.value) == normalized(name))
            }
            Expr::Identifier(_) | Expr::Value(_) => None,
            written => aliased().find(|(expr, _)| *expr == written),
        };
        if let Some((_, alias)) = result {
            key.expr = Expr::Identifier(alias.clone());
        }
    }
}

pub(crate) fn call(name: &str, args: Vec<Expr>) -> Expr {
    let args = args.into_iter().map(|arg| FunctionArg::Unnamed(arg.into())).collect();
    Expr::Function(Function {
        name: ObjectName::from(vec![Ident::new(name)]),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList { duplicate_treatment: None, args, clauses: Vec::new() }),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}

/// Each argument of a call, or `None` for one that is a `*` or has a name.
pub(super) fn arguments(call: &Function) -> impl Iterator<Item = Option<&Expr>> {
    let args = if let FunctionArguments::List(list) = &call.args { &list.args[..] } else { &[] };
    args.iter().map(|arg| if let FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) = arg { Some(value) } else { None })
}
