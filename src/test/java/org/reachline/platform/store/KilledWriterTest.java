package org.reachline.platform.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class KilledWriterTest {
    private static final int KEYS = 8;
    private static final long LIMIT_BYTES = 16 << 20;

    @TempDir
    Path folder;

    /** Stores values without end, and prints a byte after each. */
    public static void main(String[] arguments) {
        Store store = new FolderStore(Path.of(arguments[0]), LIMIT_BYTES);
        for (int round = 0; !System.out.checkError(); round++) {
            store.put(key(round % KEYS), value(round % KEYS));
            System.out.print('.');
        }
    }

    @Test
    void whileWritersRunAndAfterTheyAreKilledEveryValueIsWholeOrAbsent() throws IOException, InterruptedException {
        Store store = new FolderStore(folder, LIMIT_BYTES);
        List<Process> writers = List.of(startWriter(), startWriter(), startWriter());
        try {
            for (Process writer : writers) {
                InputStream stored = writer.getInputStream();
                for (int round = 0; round < 2 * KEYS; round++) {
                    assertThat(stored.read()).isEqualTo('.');
                    assertWholeOrAbsent(store);
                }
                writer.destroyForcibly().waitFor();
                assertWholeOrAbsent(store);
            }
        } finally {
            writers.forEach(Process::destroyForcibly);
        }
    }

    private static void assertWholeOrAbsent(Store store) {
        for (int index = 0; index < KEYS; index++) {
            byte[] expected = value(index);
            assertThat(Arrays.equals(store.get(key(index)).orElse(expected), expected))
                    .isTrue();
        }
    }

    private Process startWriter() throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        return new ProcessBuilder(
                        java,
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName(),
                        folder.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    private static byte[] key(int index) {
        return new byte[] {(byte) index};
    }

    private static byte[] value(int index) {
        byte[] value = new byte[300_000];
        new SplittableRandom(index).nextBytes(value);
        return value;
    }
}
