package org.reachline.check.comparison;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a gate with a store of its own. */
abstract class WithGate {
    RevisionGate gate;

    @BeforeEach
    void open(@TempDir Path folder) {
        gate = new RevisionGate(folder);
    }

    @AfterEach
    void close() {
        gate.close();
    }
}
