# A connection file among the models was served to every token

Case `clients-secret-uploaded-as-model`. Found by a tester, which was a model.

- **How it showed:** `check --cluster cluster.json *` made a job of the connection file, and `sources` gave it to any token.
- **Cause:** Nothing looked at what a file holds before it was stored.
- **Fix:** `CredentialFilter` runs in the command before anything is sent, and in both routes that take jobs. It knows the own secret and key, and by their form any token or connection file, also gzipped or in UTF-16. For stored jobs a notice is served in place of the file. A syntax error quotes a file that is only the secret, so results and lists mask it.
- **Test:** `CredentialFilterTest`.
- **Cost:** A member unpacks the parts of each upload once, and a job's files when it serves them. Whoever has read a secret still has it, so operators must change it.
- **What failed, or is left:** A member sees only the parts that an upload carries. A hand-made bulk upload can store a secret that lies across two parts, though it is never served. A secret inside another archive format is not found. Stored files stay on the members' disks until their job expires.
