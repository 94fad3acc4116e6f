package org.reachline.catalog;

import java.io.IOException;

/** The generation of an operator's last recovery. It ranks the next above that, even if no node that answers knows of it. */
public interface RecoveryNote {
    RecoveryNote NONE = new RecoveryNote() {
        @Override
        public long read() {
            return 0;
        }

        @Override
        public void write(long generation) {}
    };

    /** Returns 0 if there was none. */
    long read() throws IOException;

    void write(long generation);
}
