# One malformed message ended a node

`admin-null-message-kills-node`. Found by the tester `admin`, which is a model. Its body was CBOR's null.

- **Cause:** `Cbor.read` returned null to the node's thread. A packet without its fields, or one that acknowledged too much, ended that thread too.
- **Fix:** `Cbor.read` refuses null. Packets are read by `readMessage`, which refuses any null that is not `@Nullable`, and `Channel` drops an impossible acknowledgement. The other topics' handlers fail only their own call or attempt.
- **Test:** `MalformedMessagesTest` sends each kind of packet and request, empty, on each topic; `CborTest`. The case needs `PROTOCOL=reachline/4`, since it spells out the handshake.
- **Cost:** One more walk over each packet.
- **Left:** a whole packet with senseless values, from one who has the secret, is still believed.
