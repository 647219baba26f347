# A head that was slightly behind was taken for a fork

**Found by** an independent test of public reports, run by a model on 0.7.0.

**How it showed.** Half of the requests to a Base endpoint reached a node that was 2 s behind. Following five blocks a second took 116 calls a second in place of 21. Behind a limit of 50, the tip was up to 248 blocks behind after 70 s.

**Cause.** If an endpoint lacked the last known header, the owner read the last 192 again.

**Fix.** It goes back by 3 blocks, and then four times as far each time. That also makes the usual fork of one block cheap.
Keeping the known branch while the endpoint merely lacks its end would be cheaper still. It was rejected, since an endpoint whose chain has really become shorter would keep a branch that nobody serves, and that could win against a true one.

The script now takes 23 calls a second, and the tip stays 9 to 20 blocks behind.

**Cost.** A fork of 13 to 192 blocks takes two or three more requests for headers.

**Test.** `a_head_that_is_slightly_behind_costs_only_a_few_headers`.
