package org.reachline.cluster.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.store.Folders;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When a cluster acknowledged the jobs of this user's commands. After older images of its disks were put back, only a client can still know that.
 * A receipt that cannot be written or read only costs that hint. Thread-safe, and several processes may share the file.
 *
 * @param file has a line for each job. If it is null, nothing is kept.
 */
record AcknowledgedJobs(@Nullable Path file) {
    private static final Logger LOG = LoggerFactory.getLogger(AcknowledgedJobs.class);

    /** The file is then set aside, in place of the one before. That is about 100,000 jobs. */
    private static final long MOST_BYTES = 4 << 20;

    void add(String job) {
        if (file == null) {
            return;
        }
        try {
            if (!Files.exists(file)) {
                var _ = Folders.createPrivate(file.resolveSibling(""));
            } else if (Files.size(file) > MOST_BYTES) {
                Files.move(file, older(file), StandardCopyOption.REPLACE_EXISTING);
            }
            String line = job + " " + System.currentTimeMillis() + "\n";
            Files.writeString(file, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            LOG.debug("A receipt is not kept", e);
        }
    }

    /** Returns when a job was first acknowledged. */
    Optional<Instant> of(String job) {
        return Stream.ofNullable(file)
                .flatMap(newest -> Stream.of(older(newest), newest))
                .flatMap(each -> linesOf(each).stream())
                .filter(line -> line.startsWith(job + " "))
                .flatMap(line -> Stream.ofNullable(Longs.tryParse(line.substring(job.length() + 1))))
                .map(Instant::ofEpochMilli)
                .findFirst();
    }

    private static Path older(Path file) {
        return file.resolveSibling(file.getFileName() + ".old");
    }

    private static List<String> linesOf(Path file) {
        try {
            return Files.readAllLines(file, ISO_8859_1);
        } catch (IOException _) {
            return List.of();
        }
    }
}
