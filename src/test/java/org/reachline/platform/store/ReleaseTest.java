package org.reachline.platform.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseTest {
    @TempDir
    private Path folder;

    @Test
    void aBuildIsNamedByItsContentAlone() throws IOException {
        assertThat(build("code", 0))
                .isEqualTo(build("code", 1_000_000_000_000L))
                .isNotEqualTo(build("edit", 0));
    }

    private String build(String content, long packedMillis) throws IOException {
        Path jar = folder.resolve(content + packedMillis);
        try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(jar))) {
            ZipEntry entry = new ZipEntry("Main.class");
            entry.setTime(packedMillis);
            out.putNextEntry(entry);
            out.write(content.getBytes(UTF_8));
        }
        return Release.build(jar);
    }
}
