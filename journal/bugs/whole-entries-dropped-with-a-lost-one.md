# Giving up one lost file dropped all later entries of its registers

**Found by** the design of 0.7.0, which listed it as a cost.

**How it showed.** If a file with one explanation was lost, `breaks give-up` also dropped every later run, explanation and approval of each register that the file might have been about.

**Cause.** A run stores only what it changes, and a sign-off did not say what its author had seen. So no later entry could be trusted, and none was tried.

**Fix.** Later entries are kept as far as they are known to hold, by [these rules](../losses-and-room-of-the-registers.md#entries-after-a-loss). A sign-off now records the difference and the explanation that it is about.
Listings warn until the books are saved again. A loss that 0.7.0 gave up keeps its old effect, since entries have been built on that.

**Cost.** A sign-off's entry is some 40 bytes longer.

**Left.** A sign-off of a lost run has nothing to be shown with. One that 0.7.0 wrote is also dropped if a lost entry could have changed what it was about.

**Tests.** `later_sign_offs_outlive_a_lost_one_but_no_approval_passes_to_another_explanation`, `later_runs_outlive_a_lost_one_but_no_sign_off_passes_to_another_difference` and
`whatever_is_lost_every_sign_off_that_is_shown_was_given_for_what_it_is_shown_with`. An older test expected a break to get a new ID after a loss. It now expects the old ID, and its approval.
