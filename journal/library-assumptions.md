# What the code assumes of its libraries

The catalog, the transport, the HTTP API, the PNML reader and all code that writes files or holds native memory were read
against their libraries: Ratis 3.3.0, Netty 4.2.21, Javalin 7.3.0, Woodstox 7.3.0, zstd-jni 1.5.7, Jackson 2.22 and JDK 25. "Source" means
that the library's own source or Javadoc was read, and "run" that the product was run on such an input. No power was cut.

## Mismatches found

| Assumption | Fact | Effect | Remedy |
|---|---|---|---|
| Jackson reads back any count that it wrote | It refuses numbers of over 1,000 digits in JSON, or 1,000 bytes in CBOR | 1,100 modules of 301 states were answered once. The stored count then made each later check fail with an internal error. | `ReadLimits` |
| `FileChannel.force` syncs what an earlier stream wrote | The Javadoc promises only changes made since that channel was opened | None on Linux, where `fsync` covers the whole file | `DurableFiles.write` forces the channel that wrote. Folders, checkpoint segments and arriving snapshots still rely on `fsync`. |
| zstd-jni and Netty's TLS just load | Each unpacks its library into the temporary folder at every start | With `/tmp` mounted `noexec`, every submission failed with status 500 | The build unpacks both, and the launcher names them |
| Ratis takes its folder as it is given | It stores the path as text, splits that at commas and expands `${...}` in it | With a comma in `--data`, the catalog never opened | `RaftSettings` hands over the path itself |
| What Ratis counts as flushed has been synced | At a start it counts all that it reads, and it syncs no file that it truncates | A power cut soon after either could make a member set its copy aside, also a sole one | `LogFiles.inspect`, `TableMachine.flush` |
| Ratis ignores a deposed leader | It refuses the snapshot, but takes over the members that come with it | A late snapshot could undo a change of members | `RaftGate.install` |
| An atomic rename replaces only a file's content | The file gets the writer as its owner, and a link is replaced | After `sudo reachline catalog ...`, a node could not read its connection file | `ClusterFile.write` |
| Only labels that are read have a size limit | Woodstox also limits ignored texts and comments to 1,048,576 characters, and attributes to 524,288 | A net with a large embedded image is refused, with the cause | The limits are in `docs/language.md#pnml` |

## Assumptions that hold

| Library | Assumption | Checked by |
|---|---|---|
| Ratis | An entry counts as flushed only after `force`: unsafe and asynchronous flushes are off by default | Source |
| Ratis | The log's thread waits for the state machine's `flush` before each sync, so the names of new segments are synced there | Source |
| Ratis | It does not sync a snapshot that arrives, so the catalog must | Source |
| Ratis | Leader leases and automatic snapshots are off, trial votes are on, and a pause of 60 s closes the server unless that is changed | Source |
| Netty | The last argument of `SingleThreadIoEventLoop` is in milliseconds | Source |
| Netty | `SimpleChannelInboundHandler` releases each buffer, and a channel stops being writable at 64 KiB | Source |
| Javalin | `bodyInputStream` bypasses the default limit on a request's size, so the API's own limit is the only one | Source; run with a model of 16 MB |
| Jetty | Its idle timeout does not end a request that waits for a result | Run with `wait=45` |
| Jackson | Its limit of 20,000,000 characters on a string does not apply to Base64 | Run with a file of 17 MB |
| Ratis | No path in the server ends the process | Source |
| Woodstox | With DTDs off, an external entity is an error | Run |
| JDK | An arena's memory is zeroed. Only an automatic one counts against `MaxDirectMemorySize`, and the tables use none | Source |
| JDK | Closing any channel of a file may drop all locks on it, so the lock file is opened in one place | Source |

Netty's TLS handler and byte decoder were read only from the calling side.
