//! Holds a statement, as it was written, against the names in the table.
//!
//! Clauses are taken apart with no `..`, so that one which a later parser adds has to be judged here before it compiles.

use super::Form::{Aggregate, Construct, Function as Scalar, Operator, Rows, Type, Window};
use super::{Modifier, refuse, row, table::CLOCKS};
use crate::bind::names::normalized;
use crate::parse::walk::{Node, Step::*, Tree};
use crate::{QueryError, error::invalid};
use datafusion::sql::sqlparser::ast::*;

type Checked = Result<(), QueryError>;

/// Gives whether the statement reads the clock.
pub fn check(statement: &mut Statement) -> Result<bool, QueryError> {
    let mut reads_clock = false;
    statement.try_walk(|step| match step {
        Enter(Node::Statement(Statement::Query(_) | Statement::Explain { format: None, options: None, .. })) => Ok(()),
        Enter(Node::Statement(Statement::Explain { .. })) => refuse("EXPLAIN with options"),
        Enter(Node::Statement(_)) => Err(QueryError::ReadOnly),
        Enter(Node::Query(node)) => query(node),
        Enter(Node::Select(node)) => select(node),
        Enter(Node::Relation(node)) => relation(node),
        Enter(Node::Expr(node)) => {
            reads_clock |= matches!(node, Expr::Function(call) if CLOCKS.contains(&&*function_name(&call.name)));
            expression(node)
        }
        Leave(_) => Ok(()),
    })?;
    Ok(reads_clock)
}

fn construct(name: &str) -> Checked {
    row(&[Construct], name).map(drop)
}

fn operator(name: &str) -> Checked {
    row(&[Operator], name).map(drop)
}

/// Looks up each clause that is present.
fn clauses(present: &[(bool, &str)]) -> Checked {
    present.iter().filter(|(is_present, _)| *is_present).try_for_each(|(_, name)| construct(name))
}

fn query(query: &Query) -> Checked {
    let Query { with, body, order_by, limit_clause, fetch, locks, for_clause, settings, format_clause, pipe_operators } =
        query;
    clauses(&[
        (with.is_some(), "WITH"),
        (with.as_ref().is_some_and(|with| with.recursive), "WITH RECURSIVE"),
        (fetch.is_some(), "FETCH FIRST"),
        (fetch.as_ref().is_some_and(|fetch| fetch.with_ties), "WITH TIES"),
        (fetch.as_ref().is_some_and(|fetch| fetch.percent), "PERCENT"),
        (!locks.is_empty() || for_clause.is_some(), "FOR"),
        (settings.is_some(), "SETTINGS"),
        (format_clause.is_some(), "FORMAT"),
        (!pipe_operators.is_empty(), "|>"),
    ])?;
    for Cte { alias, query: _, from, materialized: _, closing_paren_token: _ } in
        with.iter().flat_map(|it| &it.cte_tables)
    {
        clauses(&[(from.is_some(), "FROM after a CTE")]).and(table_alias(alias))?;
    }
    match order_by {
        Some(OrderBy { kind: OrderByKind::Expressions(keys), interpolate: None }) => sort_keys(keys)?,
        Some(other) => refuse(&other.to_string())?,
        None => {}
    }
    match limit_clause {
        Some(LimitClause::LimitOffset { limit, offset, limit_by }) => {
            clauses(&[(limit.is_some(), "LIMIT"), (offset.is_some(), "OFFSET"), (!limit_by.is_empty(), "LIMIT BY")])?
        }
        Some(other) => refuse(other.to_string().trim())?,
        None => {}
    }
    set(body)
}

fn sort_keys(keys: &[OrderByExpr]) -> Checked {
    let key = |OrderByExpr { expr: _, options: _, with_fill }: &_| {
        clauses(&[(true, "ORDER BY"), (with_fill.is_some(), "WITH FILL")])
    };
    keys.iter().try_for_each(key)
}

fn set(body: &SetExpr) -> Checked {
    match body {
        SetExpr::Select(_) | SetExpr::Query(_) => Ok(()),
        SetExpr::Values(Values { explicit_row, value_keyword, rows: _ }) => {
            clauses(&[(true, "VALUES"), (*explicit_row, "VALUES ROW"), (*value_keyword, "VALUE")])
        }
        SetExpr::SetOperation { left, op, set_quantifier, right } => {
            match set_quantifier {
                SetQuantifier::None | SetQuantifier::Distinct => construct(&op.to_string())?,
                other => construct(&format!("{op} {other}"))?,
            }
            set(left).and_then(|()| set(right))
        }
        SetExpr::Table(_) => refuse("TABLE"),
        SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_) | SetExpr::Merge(_) => Err(QueryError::ReadOnly),
    }
}

fn select(select: &Select) -> Checked {
    #[rustfmt::skip]
    let Select {
        select_token: _, optimizer_hints: _, distinct, select_modifiers, top, top_before_distinct: _, projection,
        exclude, into, from, lateral_views, prewhere, selection, connect_by, group_by, cluster_by, distribute_by,
        sort_by, having, named_window, qualify, window_before_qualify: _, value_table_mode, flavor,
    } = select;
    if into.is_some() {
        return Err(QueryError::ReadOnly);
    }
    clauses(&[
        (true, "SELECT"),
        (matches!(distinct, Some(Distinct::Distinct)), "DISTINCT"),
        (matches!(distinct, Some(Distinct::On(_))), "DISTINCT ON"),
        (selection.is_some(), "WHERE"),
        (having.is_some(), "HAVING"),
        (!named_window.is_empty(), "WINDOW"),
        (select_modifiers.is_some() || value_table_mode.is_some(), "a modifier of SELECT"),
        (top.is_some(), "TOP"),
        (exclude.is_some(), "EXCLUDE"),
        (!lateral_views.is_empty(), "LATERAL VIEW"),
        (prewhere.is_some(), "PREWHERE"),
        (!connect_by.is_empty(), "CONNECT BY"),
        (!cluster_by.is_empty(), "CLUSTER BY"),
        (!distribute_by.is_empty(), "DISTRIBUTE BY"),
        (!sort_by.is_empty(), "SORT BY"),
        (qualify.is_some(), "QUALIFY"),
        (*flavor != SelectFlavor::Standard, "FROM before SELECT"),
    ])?;
    match group_by {
        GroupByExpr::Expressions(keys, modifiers) if modifiers.is_empty() => {
            clauses(&[(!keys.is_empty(), "GROUP BY")])?
        }
        other => refuse(&other.to_string())?,
    }
    for NamedWindowDefinition(_, definition) in named_window {
        match definition {
            NamedWindowExpr::WindowSpec(spec) => window(spec)?,
            NamedWindowExpr::NamedWindow(_) => refuse("a window with no brackets")?,
        }
    }
    projection.iter().try_for_each(result)?;
    from.iter().try_for_each(joins)
}

fn result(item: &SelectItem) -> Checked {
    match item {
        // The parser takes these for a name: the text in `'a' 'b'`, and the test in `x ISNULL`.
        SelectItem::ExprWithAlias { alias, .. } if alias.quote_style == Some('\'') => refuse("a name in single quotes"),
        SelectItem::ExprWithAlias { alias, .. } if alias.quote_style.is_none() && normalized(alias) == "isnull" => {
            invalid!(Unsupported: "ISNULL is not supported: write IS NULL")
        }
        SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. } => Ok(()),
        SelectItem::Wildcard(options)
        | SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(_), options) => {
            construct(&format!("*{options}"))
        }
        other => refuse(&other.to_string()),
    }
}

fn joins(TableWithJoins { relation: _, joins }: &TableWithJoins) -> Checked {
    use JoinOperator::*;
    for join in joins {
        let (name, constraint) = match &join.join_operator {
            _ if join.global => return refuse("GLOBAL JOIN"),
            Join(constraint) | Inner(constraint) => ("JOIN", constraint),
            Left(constraint) | LeftOuter(constraint) => ("LEFT JOIN", constraint),
            Right(constraint) | RightOuter(constraint) => ("RIGHT JOIN", constraint),
            FullOuter(constraint) => ("FULL JOIN", constraint),
            CrossJoin(constraint @ JoinConstraint::None) => ("CROSS JOIN", constraint),
            _ => return refuse(join.to_string().trim()),
        };
        let is_using = matches!(constraint, JoinConstraint::Using(_));
        clauses(&[(true, name), (is_using, "USING"), (*constraint == JoinConstraint::Natural, "NATURAL")])?;
    }
    Ok(())
}

fn relation(relation: &TableFactor) -> Checked {
    let alias = match relation {
        #[rustfmt::skip]
        TableFactor::Table {
            name, alias, args, with_hints, version: None, with_ordinality, partitions, json_path: None, sample,
            index_hints,
        } if with_hints.is_empty() && partitions.is_empty() && index_hints.is_empty() => {
            clauses(&[(*with_ordinality, "WITH ORDINALITY"), (sample.is_some(), "TABLESAMPLE")])?;
            for TableFunctionArgs { args, settings } in args.iter() {
                clauses(&[(settings.is_some(), "SETTINGS")]).and(table_function(name, args))?;
            }
            alias
        }
        TableFactor::Function { lateral, name, args, with_ordinality, alias } => {
            clauses(&[(*lateral, "LATERAL"), (*with_ordinality, "WITH ORDINALITY")]).and(table_function(name, args))?;
            alias
        }
        TableFactor::Derived { lateral, subquery: _, alias, sample } => {
            clauses(&[(*lateral, "LATERAL"), (sample.is_some(), "TABLESAMPLE")]).map(|()| alias)?
        }
        TableFactor::UNNEST { alias, array_exprs, with_offset: false, with_offset_alias: None, with_ordinality } => {
            clauses(&[(*with_ordinality, "WITH ORDINALITY")]).and(takes("unnest", array_exprs.len())).map(|()| alias)?
        }
        TableFactor::NestedJoin { table_with_joins, alias } => joins(table_with_joins).map(|()| alias)?,
        other => return refuse(&other.to_string()),
    };
    alias.iter().try_for_each(table_alias)
}

fn table_alias(TableAlias { explicit: _, name: _, columns, at }: &TableAlias) -> Checked {
    let has_types = columns.iter().any(|column| column.data_type.is_some());
    clauses(&[(has_types, "a type in a list of columns"), (at.is_some(), "AT in an alias")])
}

fn table_function(name: &ObjectName, args: &[FunctionArg]) -> Checked {
    let name = function_name(name);
    args.iter().try_for_each(|arg| argument(&name, arg)).and(takes(&name, args.len()))
}

/// Each function in `FROM` checks the types of its arguments itself.
fn takes(function: &str, count: usize) -> Checked {
    let fits = row(&[Rows], function)?.signatures.iter().any(|signature| match signature {
        [.., super::Argument::More] => count >= signature.len() - 1,
        _ => signature.len() == count,
    });
    if fits { Ok(()) } else { invalid!("{function} does not take {count} arguments") }
}

fn function_name(name: &ObjectName) -> String {
    let path: Vec<_> = name.0.iter().map(|part| part.as_ident().map(normalized).unwrap_or_default()).collect();
    path.strip_prefix(&["pg_catalog".into()]).unwrap_or(&path).join(".")
}

fn expression(expr: &Expr) -> Checked {
    use {CastKind::DoubleColon, DateTimeField::NoDateTime, Expr as E};
    match expr {
        E::Identifier(_) | E::CompoundIdentifier(_) | E::Nested(_) => Ok(()),
        E::Value(value) => literal(&value.value),
        E::TypedString(TypedString { data_type, value, uses_odbc_syntax: false }) => {
            type_name(data_type).and(literal(&value.value))
        }
        E::Cast { kind: CastKind::Cast | DoubleColon, expr: _, data_type, format: None } => type_name(data_type),
        E::Cast { kind: CastKind::TryCast, .. } => refuse("TRY_CAST"),
        #[rustfmt::skip]
        E::Interval(Interval {
            value, leading_field: _, leading_precision: None, last_field: None, fractional_seconds_precision: None,
        }) if matches!(**value, E::Value(_)) => construct("INTERVAL '...'"),
        E::BinaryOp { op: BinaryOperator::PGCustomBinaryOperator(_) | BinaryOperator::Custom(_), .. } => {
            refuse(&expr.to_string())
        }
        E::BinaryOp { op, .. } => operator(&op.to_string()),
        E::UnaryOp { op: op @ (UnaryOperator::Plus | UnaryOperator::Minus | UnaryOperator::Not), .. } => {
            operator(&op.to_string())
        }
        E::IsNull(_) | E::IsNotNull(_) => construct("IS NULL"),
        E::IsTrue(_) | E::IsNotTrue(_) => operator("IS TRUE"),
        E::IsFalse(_) | E::IsNotFalse(_) => operator("IS FALSE"),
        E::IsUnknown(_) | E::IsNotUnknown(_) => operator("IS UNKNOWN"),
        E::IsDistinctFrom(..) => operator("IS DISTINCT FROM"),
        E::IsNotDistinctFrom(..) => operator("IS NOT DISTINCT FROM"),
        E::InList { .. } => operator("IN"),
        E::Between { .. } => operator("BETWEEN"),
        E::Like { any: false, .. } => operator("LIKE"),
        E::ILike { any: false, .. } => operator("ILIKE"),
        E::SimilarTo { .. } => refuse("SIMILAR TO"),
        E::Case { .. } => operator("CASE"),
        E::AtTimeZone { .. } => operator("AT TIME ZONE"),
        E::Array(Array { elem: _, named: true }) => operator("ARRAY[...]"),
        E::CompoundFieldAccess { root: _, access_chain } => {
            let after_names = access_chain.iter().skip_while(|access| matches!(access, AccessExpr::Dot(_)));
            match after_names.collect::<Vec<_>>()[..] {
                [AccessExpr::Subscript(Subscript::Index { .. })] => operator("[n]"),
                [AccessExpr::Subscript(Subscript::Slice { stride: None, .. })] => operator("[m:n]"),
                _ => refuse(&expr.to_string()),
            }
        }
        E::AnyOp { .. } => construct("ANY"),
        E::AllOp { .. } => construct("ALL"),
        E::InSubquery { .. } => construct("IN (SELECT ...)"),
        E::Exists { .. } => construct("EXISTS"),
        E::Subquery(_) => construct("(SELECT ...)"),
        E::Tuple(_) => construct("(a, b)"),
        E::Rollup(_) => construct("ROLLUP"),
        E::Cube(_) => construct("CUBE"),
        E::GroupingSets(_) => construct("GROUPING SETS"),
        E::Extract { syntax: ExtractSyntax::From, .. } => row(&[Scalar], "extract").map(drop),
        E::Ceil { field: CeilFloorKind::DateTimeField(NoDateTime), .. } => row(&[Scalar], "ceil").map(drop),
        E::Floor { field: CeilFloorKind::DateTimeField(NoDateTime), .. } => row(&[Scalar], "floor").map(drop),
        E::Position { .. } => row(&[Scalar], "position").map(drop),
        E::Substring { .. } => row(&[Scalar], "substring").map(drop),
        E::Trim { .. } => row(&[Scalar], "trim").map(drop),
        E::Function(function) => call(function),
        other => refuse(&other.to_string()),
    }
}

fn literal(value: &Value) -> Checked {
    use Value::*;
    match value {
        Number(_, false) | SingleQuotedString(_) | EscapedStringLiteral(_) | Boolean(_) | Null | Placeholder(_) => {
            Ok(())
        }
        HexStringLiteral(_) => refuse("a hex literal"),
        other => refuse(&other.to_string()),
    }
}

fn type_name(data_type: &DataType) -> Checked {
    use DataType::*;
    // A size is left out where it is applied, or changes nothing.
    let without_size = match data_type {
        Array(ArrayElemTypeDef::SquareBracket(item, _)) if !matches!(**item, Array(_) | Interval { .. }) => {
            return type_name(item);
        }
        Numeric(_) | Decimal(_) => &Numeric(ExactNumberInfo::None),
        Varchar(Some(CharacterLength::IntegerLength { unit: None, .. }))
        | CharacterVarying(Some(CharacterLength::IntegerLength { unit: None, .. })) => &Varchar(None),
        Float(ExactNumberInfo::Precision(25..=53)) => &Float8,
        Timestamp(Some(6), zone) => &Timestamp(None, *zone),
        other => other,
    };
    row(&[Type], &without_size.to_string().to_lowercase()).map(drop)
}

fn call(call: &Function) -> Checked {
    let Function { name, uses_odbc_syntax, parameters, args, filter, null_treatment, over, within_group } = call;
    let name = function_name(name);
    let listed = if name == "row" { row(&[Construct], "(a, b)") } else { row(&[Scalar, Aggregate, Window], &name) }?;
    let has_parameters = *parameters != FunctionArguments::None;
    clauses(&[
        (*uses_odbc_syntax, "{fn ...}"),
        (has_parameters, "a second list of arguments"),
        (null_treatment.is_some(), "IGNORE NULLS or RESPECT NULLS"),
    ])?;
    let (mut is_distinct, mut is_ordered) = (false, false);
    match args {
        FunctionArguments::None => {}
        FunctionArguments::Subquery(_) => return invalid!("a subquery as an argument needs its own brackets"),
        FunctionArguments::List(FunctionArgumentList { duplicate_treatment, args, clauses }) => {
            is_distinct = *duplicate_treatment == Some(DuplicateTreatment::Distinct);
            args.iter().try_for_each(|arg| argument(&name, arg))?;
            for clause in clauses {
                let FunctionArgumentClause::OrderBy(keys) = clause else { return refuse(&clause.to_string()) };
                is_ordered = sort_keys(keys).map(|()| true)?;
            }
        }
    }
    sort_keys(within_group)?;
    if let Some(WindowType::WindowSpec(spec)) = over {
        window(spec)?;
    }
    let written = [
        (is_distinct, Modifier::Distinct),
        (is_ordered, Modifier::OrderBy),
        (filter.is_some(), Modifier::Filter),
        (!within_group.is_empty(), Modifier::WithinGroup),
        (over.is_some(), Modifier::Over),
    ];
    let written: Vec<_> = written.into_iter().filter_map(|(is_written, it)| is_written.then_some(it)).collect();
    match (written.iter().find(|it| !listed.modifiers.contains(it)), listed.needs.first()) {
        (Some(modifier), _) => refuse(&format!("{name} with {}", modifier.name())),
        _ if is_distinct && over.is_some() => refuse("DISTINCT with OVER"),
        (_, Some(needed)) if !written.iter().any(|it| listed.needs.contains(it)) => {
            invalid!(Unsupported: "{name} needs its own {}", needed.name())
        }
        _ => Ok(()),
    }
}

fn argument(function: &str, arg: &FunctionArg) -> Checked {
    match arg {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(_)) => Ok(()),
        FunctionArg::Unnamed(FunctionArgExpr::Wildcard) if function == "count" => Ok(()),
        FunctionArg::Unnamed(_) => invalid!(Unsupported: "a function cannot take a table's whole row: name a column"),
        _ => refuse("a named argument"),
    }
}

fn window(WindowSpec { window_name, partition_by: _, order_by, window_frame }: &WindowSpec) -> Checked {
    clauses(&[(window_name.is_some(), "a window that extends another")])?;
    window_frame.iter().try_for_each(|frame| construct(&frame.units.to_string())).and(sort_keys(order_by))
}
