package org.reachline.proof.cover;

import java.util.BitSet;

/** The event of a {@link CoverMode#ports port} may come while its observables have values that its assumption does not allow. */
public record WrongArrival(int port, BitSet values) {}
