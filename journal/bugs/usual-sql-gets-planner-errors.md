# Five usual forms were refused, most in DataFusion's words

**Found by.** An independent test of 0.4.0, run by a model.

| Form | Now |
|---|---|
| `to_timestamp(..., 'YYYY-MM-DD HH24:MI:SS.US')`, as Superset writes a time | Answered. `.US` and `.MS` are read only at the end of a format. More digits than they hold are refused, since PostgreSQL would read `.0000010` as ten microseconds. Superset itself was not run |
| `t, lateral (select t.amount / 1e18) l` | Answered: the results become columns of `t`. The first version did that after the limits on a statement were checked, where 40 of them could have doubled a condition 40 times |
| A correlated total divided by a subquery | Answered: the division moves outside. With two totals it is refused with advice, since each would be a copy of the subquery |
| `percentile_cont` of an amount | Still refused, since it would round. The message names `percentile_disc` and the cast |
| An address as a node-postgres `Buffer` | Read as bytes if the parameter is cast to `bytea`, `address` or `hash`, and the client has not been told to send text. With no cast it is still read as text, since 20 bytes may be valid text too |

**Test.** `a_lateral_subquery_may_have_only_results`, `a_correlated_total_may_be_divided_by_a_subquery`,
`a_binary_value_of_no_type_is_bytes_where_it_is_cast_to_them`, and lines of `scalars.rs` and `refusals.rs`.
