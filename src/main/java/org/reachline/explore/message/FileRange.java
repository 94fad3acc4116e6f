package org.reachline.explore.message;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.platform.transport.Peer;

/** Some {@link StoredFile}s with the same holders, whose names are a prefix and the numbers from {@code first} up to {@code end}. */
public record FileRange(String prefix, int first, int end, List<Peer> holders) {
    /** Adds the next file of a series, which is numbered from 0, to its ranges. */
    public static void append(List<FileRange> series, String prefix, List<Peer> holders) {
        int next = countOf(series);
        int first = next > 0 && series.getLast().holders.equals(holders) ? series.removeLast().first : next;
        series.add(new FileRange(prefix, first, next + 1, holders));
    }

    public static int countOf(List<FileRange> series) {
        return series.isEmpty() ? 0 : series.getLast().end;
    }

    /** Returns the same files, some of which have other holders, given by their names. */
    public Stream<FileRange> movedTo(Map<String, List<Peer>> moved) {
        return files().noneMatch(file -> moved.containsKey(file.name()))
                ? Stream.of(this)
                : IntStream.range(first, end)
                        .mapToObj(number -> new FileRange(
                                prefix, number, number + 1, moved.getOrDefault(prefix + number, holders)));
    }

    public Stream<StoredFile> files() {
        return IntStream.range(first, end).mapToObj(number -> new StoredFile(prefix + number, holders));
    }
}
