# `catalog recover` never worked beside a member that cannot write

Case `crew-recover-keeps-unwritable-member`. Found by the tester `crew`, which is a model. A regression against 22f48e5.

- **How it showed:** With one of three members dead and another's disk failing its writes, each recovery failed, and the cluster stayed down.
- **Cause:** Such a member had come to answer from its files. So the recovery kept it as a member, and the new generation waited for it. If it had the best copy, it could not start from that.
- **Fix:** The recovery has each node try a durable write, and leaves out those that fail or hang. Of equal copies it takes one on a node that can write. If the best is on another, a new member fetches its files and starts from them (`Loan`). If they end before what the holder told, the command fails and says so.
- **Test:** `RecoveryDiskTest`.
- **Cost:** Three more calls in the unreleased protocol. A fetched copy takes its room twice until the recovery is done.
- **Dropped on paper:** Fetching only the log's tail, which fails once the other log ends before the holder's snapshot. And a flag in the reply to a look, which misses a disk that no write has met yet.
