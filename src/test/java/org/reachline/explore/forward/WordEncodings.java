package org.reachline.explore.forward;

/** Encodings under which a {@link ClockSetSpace} has words from the start. */
public final class WordEncodings {
    private WordEncodings() {}

    /** These words give way to sets if memory runs out. */
    public static byte[] first() {
        return SetEncoding.of(new byte[0]).turned();
    }

    /** These go to disk. */
    public static byte[] last() {
        return SetEncoding.of(SetEncoding.of(first()).turned()).turned();
    }

    /** For the tests that take zones in the place of words. */
    public static byte[] zones() {
        return SetEncoding.of(new byte[0]).withZones();
    }

    public static int turnsOf(byte[] encoding) {
        return SetEncoding.of(encoding).turns();
    }
}
