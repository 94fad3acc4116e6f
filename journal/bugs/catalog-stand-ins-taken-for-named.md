# The commands took stand-ins for named members, and displaced members for gone

- **Found by:** two testers, models.
- **How it showed:**
  - `catalog-replace-displaced-shrinks`: `replace DEAD MEMBER` exited 0, and left two members.
  - `catalog-replaced-member-stays-named`: a replaced member was appointed again at once, and the command then named it.
  - `catalog-restore-names-workers`: a restore named the workers, and dropped a running named member.
  - `catalog-new-secret-waits-for-workers`, `upkeep-new-secret-waits-for-released-workers`: workers were written into the connection file, and a change of secret waited for them.
- **Cause:** Each place went by the present members. And `Decided` meant "named" for a member and "given up" for any other node, whatever the operator had asked for.
- **Fix:** All go by `Appointments.named`, and `Decided` says which of the two it means. Under a new secret, a founding no longer waits for a node of the file that the list has seen leave, if most of the file's nodes are members.
  That covers a displaced member, and the files that 0.7.0 wrote.
- **Test:** Seven tests of `HealingTest`, from `theOperatorMayNameTheStandInAsASuccessor` on. The cases waited for growth, and were ported.
- **Cost:** `catalog replace` refuses a stand-in as the member that leaves. A recovery that finds only a stand-in needs its name.
