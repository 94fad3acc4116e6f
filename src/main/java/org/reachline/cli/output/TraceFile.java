package org.reachline.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.reachline.platform.store.DurableFiles;

/**
 * Writes the file of one counterexample, and marks it as its model's, since the paths of two models can give the same name.
 *
 * <p>The mark changes neither the name nor the JSON that scripts expect. It is an extended attribute. On a file system without those, it is
 * a run of spaces and tabs after the JSON.
 */
final class TraceFile {
    private static final String MODEL_ATTRIBUTE = "reachline.origin";

    private static final int BLANKS = Long.SIZE;

    private final Path file;
    private final HashCode mark;

    TraceFile(Path file, String origin) {
        this.file = file;
        mark = Hashing.sha256().hashString(origin, UTF_8);
    }

    /** Returns false if the name is taken by anything but a counterexample of this model, or one without a mark. */
    boolean tryToWrite(String json) throws IOException {
        boolean replaces = Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS) && isReplaceable();
        Path written = replaces ? PartialFiles.newName(file) : file;
        try {
            try (OutputStream content = Files.newOutputStream(written, StandardOpenOption.CREATE_NEW)) {
                String ending = setAttribute(written) ? "\n" : blanks() + "\n";
                if (replaces
                        && file.getFileSystem().supportedFileAttributeViews().contains("posix")) {
                    DurableFiles.copyAccess(file, written);
                }
                content.write((json + ending).getBytes(UTF_8));
            }
            if (replaces) {
                Files.move(written, file, StandardCopyOption.ATOMIC_MOVE, StandardCopyOption.REPLACE_EXISTING);
            }
            return true;
        } catch (FileAlreadyExistsException _) {
            return false;
        } finally {
            if (replaces) {
                Files.deleteIfExists(written);
            }
        }
    }

    private boolean isReplaceable() throws IOException {
        Optional<HashCode> attribute = attribute();
        if (attribute.isPresent()) {
            return attribute.orElseThrow().equals(mark) && (Files.size(file) == 0 || OutputKind.TRACE.describes(file));
        }
        if (!OutputKind.TRACE.describes(file)) {
            return false;
        }
        try (InputStream content = Files.newInputStream(file)) {
            content.skipNBytes(Math.max(0, Files.size(file) - BLANKS - 1));
            String ending = new String(content.readNBytes(BLANKS), UTF_8);
            return !ending.isBlank() || ending.equals(blanks());
        }
    }

    private Optional<HashCode> attribute() {
        try {
            return Files.readAttributes(file, "user:*").get(MODEL_ATTRIBUTE) instanceof byte[] bytes && bytes.length > 0
                    ? Optional.of(HashCode.fromBytes(bytes))
                    : Optional.empty();
        } catch (IOException | UnsupportedOperationException _) {
            return Optional.empty();
        }
    }

    private boolean setAttribute(Path written) {
        try {
            Files.setAttribute(written, "user:" + MODEL_ATTRIBUTE, mark.asBytes());
            return true;
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        }
    }

    private String blanks() {
        return Strings.padStart(Long.toBinaryString(mark.asLong()), BLANKS, '0')
                .replace('0', ' ')
                .replace('1', '\t');
    }
}
