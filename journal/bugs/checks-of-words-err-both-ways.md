# The new checks of scales, times and labels err both ways

**Found by** an independent test of those fixes, run by a model. All of this is open.

- **Missed scales.** In `scales.rs`, a number before a scale makes it a mere amount, so a date or a quarter hides it: `nav Q2 M€`. `USDm` and "Thousands of U.S. dollars" are missed too. We had believed that only unusual wordings were left.
- **False scales.** `us` counts as money, so `US M&A` and "Contact us: Miles" are refused.
- **Times.** One with a weekday before it and words after it is still text.
- **Labels.** `watermark/left_out.rs` takes a row's number, or text that is made from `block`, for a period's label, and refuses `<>` and `NOT IN` on it.
