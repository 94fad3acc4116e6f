# vault-new-secret-damaged-group-outranks-majority

- **Found by** the tester `vault`, a model. No release has it.
- **Showed:** after a change of secret, one member with a damaged `group` file stalled a catalog of three, and `recover` kept its older copy: 3 of 6 results lost.
  One disk from before the upgrade stalled it too.
- **Cause:** a guessed or converted roster took the connection file's certificate as known. The whole copies had only the old one, and so counted as another cluster's.
- **Fix:** such a roster is `presumed` until its member has caught up. It is then also a fellow of a copy of its generation with a member in common, and takes on its fellows'
  certificates when it is admitted. `Census` lets a fellow that knows its certificates speak for it. A recovery passes on the certificates of all copies that it counted.
- **Rejected:** a roster with no certificate. A foreign folder of a later generation would have superseded the members at their first start after the upgrade.
- **Test:** `UnknownPastTest`, the two tests with new credentials.
- **Cost:** one more field in version 2 of `group`, and one in `Request.Restart`. While a roster is presumed, another cluster's copy of the same generation, with a member at
  the same name and address, counts as its fellow.
- **Two more forms,** found by reading and then reproduced: a member's disk from before both the upgrade and a recovery, and a folder that is formed again, counted as foreign
  at a change of secret, and stalled the restart. Such a copy now answers (`Standing.mayBePastOf`), and counts as an empty disk if most members of both the roster and the
  connection file hold logs. Those then catch up and take on the new certificate, by which it knows them. Without that majority, one foreign folder could supersede the members.
  `UnknownPastTest` has a test for each of the three.
- **Left:** another cluster's copy that an earlier release wrote, with a member at one of this cluster's names and addresses, passes for this one's, and supersedes it if it
  was recovered later. Nothing in its files tells it from a member's own. `ForeignCopyTest` shows it, as expected to fail.
