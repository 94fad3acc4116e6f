package org.reachline.catalog.disk;

/** A value of the table: on the heap at first, and then in a {@linkplain ValueFiles file}. */
sealed interface Value {
    int length();

    /** Not yet in a file. The log holds it meanwhile. */
    record OnHeap(byte[] bytes) implements Value {
        @Override
        public int length() {
            return bytes.length;
        }
    }

    record InFile(long file, int offset, int length, int checksum) implements Value {}
}
