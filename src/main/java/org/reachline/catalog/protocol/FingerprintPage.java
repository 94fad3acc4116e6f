package org.reachline.catalog.protocol;

import java.util.SortedMap;

/** Some keys of a table in their order, each with the fingerprint of its value. */
public record FingerprintPage(SortedMap<String, Long> fingerprints, boolean last) {}
