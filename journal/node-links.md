# Node links

Figures are from two fresh JVMs, each pinned to one core of a busy 32-core machine (load 14 to 58), with 400 links
between them over loopback. Each is a single run.

## TLS: BoringSSL, not the JDK

A one-core node opens hundreds of links at once and sends 50 MB/s, so both the handshake and the cipher matter. Netty
can use either provider, and both were measured.

| | Plain | BoringSSL | JDK |
|---|---|---|---|
| Start of the transport | 0.6 s | 1.4 to 1.7 s | 2.5 to 2.8 s |
| Opening 400 links at once | 0.9 s | 1.8 s | 4.5 s |
| Processor time to send and to receive 1 MB in 32 KiB messages, first GB | 2.3 + 1.5 ms | 2.6 + 2.6 ms | 4.5 + 3.9 ms |
| The same, second GB | 1.1 + 0.7 ms | 1.5 + 1.2 ms | 2.8 + 1.8 ms |
| The same in 2 KiB messages | 8.1 + 4.6 ms | 7.3 + 5.1 ms | 9.3 + 5.4 ms |

BoringSSL is used, and Netty falls back to the JDK where it does not load. The last row matters more than the provider:
a byte costs five times as much in 2 KiB messages as in 32 KiB ones. A node that will need TLS rehearses a handshake in
memory when it starts. A cluster on loopback never loads it.

## A link for each topic did not stop starvation by itself

Topics share no link and no queue, so a heartbeat never waits behind a checkpoint in a socket. That was assumed to be
enough. With a saturating sender, however, the worst call on the control topic took 1.0 s in every run. Netty 4.2 runs
queued tasks for up to a second before it reads again, and a busy sender keeps that queue from emptying. With turns of
10 ms the worst call took 60 to 250 ms at load 14, with 26 MB of bulk data in flight. At load 58 it took 0.3 to 1.0 s.

## Silence

After a partition heals, TCP may wait many seconds before it resends. The acceptor therefore signals once a second while
it reads or serves, and a dialer that is owed a sign gives the link up after 6 s (control) or 20 s (bulk). Time is counted
in ticks of the I/O thread, so a process that was paused does not blame its peers.
