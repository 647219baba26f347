# Prompt refusals in an overload

Those who overload a node get only the turns that are likely to end soon, and their late turns beyond those are shed. `admission/src/turns/narrowing.rs` has the rule.
