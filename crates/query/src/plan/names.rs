//! Column names as PostgreSQL gives them. DataFusion's are its own notation, and it refuses two that are alike.

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgumentList, FunctionArguments, Ident, ObjectName, SelectItem,
};
use std::collections::HashSet;

/// Stands between the name that a client sees and the number that makes it unique within the plan.
const SEPARATOR: char = '\u{1f}';

/// The name that a client sees.
pub(crate) fn shown(name: &str) -> &str {
    name.split(SEPARATOR).next().unwrap_or(name)
}

fn normalized(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_lowercase() }
}

fn name_of(expr: &Expr) -> Option<String> {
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
    let mut columns = HashSet::new();
    let mut counted = items
        .iter()
        .any(|item| matches!(item, SelectItem::ExprWithAlias { alias, .. } if normalized(alias) == "count"));
    for (nth, item) in items.iter_mut().enumerate() {
        let SelectItem::UnnamedExpr(expr) = item else { continue };
        let is_column = matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
        if is_column && columns.insert(expr.to_string().to_lowercase()) {
            continue;
        }
        let name = name_of(expr).unwrap_or_else(|| "?column?".into());
        // Only `count` may be referred to by its bare name: any other could hide a column of the input.
        let is_bare = name == "count" && matches!(expr, Expr::Function(_)) && !std::mem::replace(&mut counted, true);
        let alias = Ident::with_quote('"', if is_bare { name } else { format!("{name}{SEPARATOR}{nth}") });
        *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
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
