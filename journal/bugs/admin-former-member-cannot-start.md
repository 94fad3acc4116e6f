# A replaced member could not start with the new connection file

Case `admin-former-member-cannot-start`. Found by the tester `admin`, which is a model: set up as the systemd steps say, it exited 2 and asked for `--host`.

**Cause.** A member has its address only from the connection file.

**Fix.** A node notes its address in `DATA/address.json`, and takes it from there if the cluster spans machines and neither the file nor `--host` gives one.

**Test.** `NodeCommandTest.aMemberThatWasReplacedKeepsItsAddress`.

**Cost.** One more small file, with a version. Without it the node asks for `--host` as before.
