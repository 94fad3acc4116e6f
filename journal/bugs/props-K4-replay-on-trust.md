# `replay` took claims about all paths on trust

Case `props-K4-replay-on-trust`. It was known before, and a tester that is a model made it real.

**How it showed.** An empty trace against a `live` that holds gave "The trace holds" and exit 0.

**Cause.** The command printed a caveat, and then confirmed all the same.

**Fix.** It now says that every entry is an edge and that the claim is neither confirmed nor refuted, and exits 3. So it does for a standstill or time lock with too many paths.
So that this does not befall every failed `live` of a large line, `FutureBound` confirms from the structure what can never fire or hold again. The listing now also pays for its memory.

**Tests.** `ReplayClaimsTest` (seen to fail before), and `FutureBoundTest`.

**Cost.** A true trace of a large model exits 3 where the reason lies in the states and not in the structure. Letting an engine judge it was considered and left: `replay` would no longer be independent of the engines.
