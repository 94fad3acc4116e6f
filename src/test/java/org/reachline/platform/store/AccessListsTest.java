package org.reachline.platform.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessListsTest {
    /** What "setfacl -m u:4711:r" makes of the mode 600. */
    private static final byte[] ONE_READER = HexFormat.of()
            .parseHex("02000000" + "01000600ffffffff" + "0200040067120000" + "04000000ffffffff" + "10000400ffffffff"
                    + "20000000ffffffff");

    @Test
    void aRewrittenFileKeepsItsList(@TempDir Path folder) throws IOException {
        Path file = Files.createFile(folder.resolve("cluster.json"));
        assumeTrue(AccessLists.write(file, ONE_READER), "this file system has access control lists");

        DurableFiles.rewrite(file, new byte[1]);

        assertThat(AccessLists.read(file)).isEqualTo(ONE_READER);
    }
}
