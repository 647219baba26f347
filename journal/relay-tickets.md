# Tickets for relays

**The problem.** Members refer mirrors that need one large message to each other. [Rings formed](bugs/mirrors-wait-in-a-ring.md), and that was the third fix for them: a filter on stale places, a flag that stops a mirror from taking referrals, and a limit on how often a relay may begin a snapshot.
Each removed one way to make a ring. A member cannot rule them all out, since it does not know what other members have said.

| Option | Against it |
|---|---|
| Give places their true revision | It ends the rings that were seen. Two members can still send two mirrors to each other |
| A member gives no parent to a mirror that another is waiting for | The same, and it needs a second map that expires |
| A mirror with waiters takes no referral | A child may arrive just after its parent has asked |
| A fixed order of names, where a parent must come first | Mirrors arrive in any order, so about half would find no parent |
| **An order of referrals, checked by the relay** | |

**The choice.** A referral has a ticket, which is its member's clock. A relay that has nothing for a waiter keeps it only if the relay is not itself waiting for a relay, or has an earlier ticket. Tickets fall along every chain of waits, so there is no ring.
The clocks decide only which waits are kept. With one member a parent's ticket is always the earlier, so the tree is whole. A mirror that is turned away goes to its member, and takes no referral until it has got something.

Places have their true revision too, so that the check is seldom needed.

**The check.** A model has three mirrors that are two messages behind two members, which may be wrong about how far a message goes. It uses the real `Relays` and the real rule, and has no time-outs. All mirrors catch up in every order: 49,266 states with one clock, and 45,588 with one member's far ahead. Without the rule it finds a ring.
My first version counted orders and not states, and by a count of the interleavings would not have ended.

**What stays.** A relay that is cut off from the members, and not from its children, cost them 8 s once, until [mirrors came to go by progress](mirrors-go-by-progress.md).
