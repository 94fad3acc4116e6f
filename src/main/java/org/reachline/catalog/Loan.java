package org.reachline.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.raft.StoredCopy;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.transport.Transport;

/** Carries the files of a copy from a node that can only read them to one that can start a recovery from them. */
final class Loan {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int PART_BYTES = 1 << 20;

    private Loan() {}

    static String[] list(StoredCopy lent) throws IOException {
        return lent.contentFiles().stream()
                .map(file -> lent.copy().folder().relativize(file).toString())
                .toArray(String[]::new);
    }

    static long measure(StoredCopy lent) throws IOException {
        return lent.contentFiles().stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    static byte[] read(Copy lent, CatalogRequest.ReadFile part) throws IOException {
        try (FileChannel file = FileChannel.open(fileOf(lent, part.name()))) {
            return Channels.newInputStream(file.position(part.offset())).readNBytes(PART_BYTES);
        }
    }

    /** Fills an empty copy, and throws unless that then holds all that the lender has told of. */
    static void fetch(Transport transport, MemberStanding lender, StoredCopy target) throws IOException {
        long generation = lender.group().generation();
        for (String name : ask(transport, lender, new CatalogRequest.ListFiles(generation))) {
            DurableFiles.write(fileOf(target.copy(), name), output -> {
                long offset = 0;
                byte[] part;
                do {
                    part = ask(transport, lender, new CatalogRequest.ReadFile(generation, name, offset));
                    output.write(part);
                    offset += part.length;
                } while (part.length > 0);
            });
        }
        if (target.salvageable().last().compareTo(lender.last()) < 0) {
            throw failure(lender, "its files end before entry " + lender.last().index());
        }
    }

    private static <R> R ask(Transport transport, MemberStanding lender, CatalogRequest<R> request) throws IOException {
        try {
            return request.send(transport, lender.member(), TIMEOUT).join();
        } catch (CompletionException e) {
            throw failure(lender, Throwables.getRootCause(e).toString());
        }
    }

    private static IOException failure(MemberStanding lender, String cause) {
        return new IOException(
                "%s has the best copy, but could not hand it over: %s. Run this again, or stop that node to give up what only it holds"
                        .formatted(lender.member().name(), cause));
    }

    private static Path fileOf(Copy copy, String name) {
        Path file = copy.folder().resolve(name).normalize();
        checkArgument(file.startsWith(copy.folder()), "%s is no file of a copy", name);
        return file;
    }
}
