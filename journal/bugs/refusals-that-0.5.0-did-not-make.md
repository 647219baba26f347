# Ordinary input that 0.5.0 took is refused

**Found by** an independent comparison of the two versions, run by a model, with 3,914 statements and 146 commands. No answer was wrong.

| Input | Cause | Outcome |
|---|---|---|
| An own table with 1024, 2048 and 3072, or with `All Weather,25` after 10 and 15 | `any_table/totals.rs` takes such a sum for a total | Open. To take it would count a real total twice |
| `prove event --in` a period's certificate, for a later block | A period's log now ends at its last block | Open. The message should say so |
| The formats `[$BMD]` and `[$S/-280A]` | Probably the lists that `is_only_a_currency` reads | Open |
| `31-Dec-30`, and times with nine decimal places | Meant: the century is a guess, and digits would be lost | No bug, but `12/31/35` is refused for the wrong reason |

We had believed that the changelog named every new refusal. It lacked these steps, and has them now. No test shows the open cases.
