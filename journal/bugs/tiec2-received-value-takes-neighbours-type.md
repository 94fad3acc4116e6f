# A received value took the type of its destination's neighbour

Case `tiec2-received-value-takes-neighbours-type`. Found by the tester `tiec2`, a model.

- **Showed:** `RD_1` of 200, wired only to `F_GT.IN1` beside `INT#150`, raised the alarm. FORTE receives only a SINT there, and misses it.
- **Cause:** Types spread from the neighbour back to `RD_1`. In FORTE only a destination with a declared type tells what to receive.
- **Fix:** An `RD_n` of an I/O block that is wired only to `ANY` pins gets its type like an empty input. The message for a range that does not fit says what to do.
- **Test:** `GenericPinsTest.aValueThatIsReceivedForAnyPinsAloneIsASint`.
- **Cost:** A range beyond a SINT is refused there. The rule also covers `CLIENT_n`, `SERVER_n` and `ANY_BIT` destinations, which were not tried on FORTE.
