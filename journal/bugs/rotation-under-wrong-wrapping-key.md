# `keys rotate` through a node with a wrong wrapping key stopped the others from signing

**Found by** an independent test of the operator's tools, run by a model, as a lead.

**How it showed.** One query node had another `wrapping.key`. A rotation through it succeeded, and another node then answered a request
for a proof with 503.

**Cause.** The new secret was wrapped with whatever key the node had.

**Fix.** A node whose key does not open the present secret asks every query node, and refuses if the key of any does, or if one does not
answer. It cannot simply refuse, because rotating under a new key is how a cluster recovers from the loss of every copy of the old one.

**Cost.** That recovery needs every query node to be running or removed.

**Test.** `another_wrapping_key_is_taken_up_only_when_no_node_has_the_present_one`.

**Two faults of this fix.** An independent test of it, run by a model, followed the manual after losing every `wrapping.key`, wrote other digits on each node, and
was left with one node that could sign. Such a rotation now also asks every query node whether its key opens the new secret, with the same call.

The refusal was a bare 503, which may follow a change that was made, so the command said that the rotation was in doubt. It now has `Retry-After`, which
says that nothing was done. Its 300 s are more than the command waits, so that gives up after some seconds, once it has tried its other nodes. A 400 would have kept it from trying
those. The same test shows both.
