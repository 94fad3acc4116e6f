package org.reachline.model.canonical;

import java.util.List;

/** A written claim, and the parts that it names. */
record ClaimBytes(byte[] own, List<SharedPart> parts) {}
