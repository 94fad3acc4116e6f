# Two replaced members and one empty disk took over a catalog of three

Lead 1 of the catalog's rules, reasoned by a model and then reproduced.

**As it was written, it does not happen.** Both replaced members cannot be down throughout, since each change needs a majority. The one that stayed up knows
the first successor, and waits for it.

**How it showed.** n3 is down while n2 and then n3 are replaced by n4 and n5, and n2's folder is emptied. After a power cut, n1 (empty, with the new connection file), n2 and
n3 start first. On 22f48e5, as separate processes, they denied 5 of 5 results, and n4 and n5 then set their whole copies aside.

**Cause.** n3 called the others in on its old list, all three had "answered", and their leader was obeyed.

**Fix.** n1's standing names the nodes of its file that no copy has seen, so none of the three is admitted. If all three have the old file, they serve until n4 or n5 is back, and then give way.

**Test.** `OlderMembersTest.twoReplacedMembersAndAnEmptyDiskDoNotTakeOver`. The run on processes now loses nothing.

The rules and their costs are in [old-members.md](../old-members.md).
