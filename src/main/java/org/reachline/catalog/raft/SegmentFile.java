package org.reachline.catalog.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.ByteStreams;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.reachline.catalog.disk.ReadFailure;
import org.reachline.catalog.protocol.Position;
import org.reachline.platform.store.Checksum;

/**
 * One file of Ratis's log: a header, and for each entry its length, its bytes and the checksum of both. Zeros may
 * follow. Ratis's own reader throws the same exception for bad bytes as for a failed read, so this one reads the whole
 * file first, and judges only bytes in memory.
 *
 * @param first the index of the first entry that is read: as its name has it, unless it {@link #skipsStart}
 * @param last the index of its last entry, as its name has it; {@link #OPEN} while it may still grow
 */
record SegmentFile(Path path, long first, long last, boolean skipsStart) {
    private static final long OPEN = Long.MAX_VALUE;
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d{1,18})|(\\d{1,18})-(\\d{1,18}))");
    private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);
    private static final int BLOCK_BYTES = 4096;
    private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;
    private static final int INDEX_TAG = LogEntryProto.INDEX_FIELD_NUMBER << 3;

    /** An entry's length and its term come before its index. */
    private static final int MAX_BYTES_BEFORE_INDEX = 16;

    /** A file's bytes, and the entries that lie before any damage. */
    record Contents(ByteBuffer bytes, int soundLength, List<LogEntryProto> entries) {
        /** Tells whether anything but zeros follows the sound entries. */
        boolean isRagged() {
            return IntStream.range(soundLength, bytes.limit()).anyMatch(at -> bytes.get(at) != 0);
        }

        Position end() {
            return entries.isEmpty()
                    ? Position.NONE
                    : new Position(
                            entries.getLast().getTerm(), entries.getLast().getIndex());
        }
    }

    static Optional<SegmentFile> named(Path path) {
        Matcher name = NAME.matcher(path.getFileName().toString());
        if (!name.matches()) {
            return Optional.empty();
        }
        return Optional.of(
                name.group(1) != null
                        ? new SegmentFile(path, Long.parseLong(name.group(1)), OPEN, false)
                        : new SegmentFile(path, Long.parseLong(name.group(2)), Long.parseLong(name.group(3)), false));
    }

    boolean isOpen() {
        return last == OPEN;
    }

    /** Returns this file as one that begins with a later entry, whatever damage lies before that. */
    SegmentFile from(long index) {
        return new SegmentFile(path, index, last, true);
    }

    Path closedAt(long index) {
        return path.resolveSibling("log_" + first + "-" + index);
    }

    /** Throws only if the file cannot be read. One that is gone has no entries. */
    Contents read() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        copyTo(bytes);
        return parse(bytes.toByteArray());
    }

    /** Like {@link #read}, but takes the blocks that cannot be read for damage. */
    Contents salvage() throws IOException {
        return parse(readableBytes());
    }

    /** Returns all sound entries, whatever damage lies between them. */
    List<LogEntryProto> soundEntries() throws IOException {
        byte[] bytes = readableBytes();
        List<LogEntryProto> entries = new ArrayList<>();
        ByteBuffer rest = ByteBuffer.wrap(bytes);
        for (int at = HEADER.length; at < bytes.length; ) {
            long least = entries.isEmpty() ? first : entries.getLast().getIndex() + 1;
            Optional<LogEntryProto> entry =
                    mayBeginEntry(bytes, at, least) ? nextEntry(rest.position(at)) : Optional.empty();
            entry.ifPresent(entries::add);
            at = entry.isPresent() ? rest.position() : at + 1;
        }
        return entries;
    }

    /** Tells whether a length, a term and an index that fits lie here, which spares a checksum at most other places. */
    private boolean mayBeginEntry(byte[] bytes, int at, long leastIndex) {
        if (bytes[at] == 0) {
            return false;
        }
        try {
            CodedInputStream input = CodedInputStream.newInstance(bytes, at, bytes.length - at);
            if (input.readRawVarint32() <= 0
                    || input.readRawByte() != TERM_TAG
                    || input.readRawVarint64() <= 0
                    || input.readRawByte() != INDEX_TAG) {
                return false;
            }
            long index = input.readRawVarint64();
            return index >= leastIndex && index <= Math.min(last, first + at);
        } catch (IOException malformed) {
            return false;
        }
    }

    /** Has zeros in place of each block that cannot be read. */
    private byte[] readableBytes() throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            byte[] bytes = new byte[Math.toIntExact(file.size())];
            for (int at = 0; at < bytes.length; at += BLOCK_BYTES) {
                try {
                    file.read(ByteBuffer.wrap(bytes, at, Math.min(BLOCK_BYTES, bytes.length - at)), at);
                } catch (IOException _) {
                    // The entries' checksums show the hole.
                }
            }
            return bytes;
        } catch (NoSuchFileException _) {
            return new byte[0];
        }
    }

    private void copyTo(OutputStream output) throws IOException {
        try {
            ReadFailure.reading(path, input -> ByteStreams.copy(input, output));
        } catch (NoSuchFileException _) {
            // The gap shows it, if it is missed.
        }
    }

    private Contents parse(byte[] bytes) {
        if (skipsStart) {
            return search(bytes);
        }
        return Arrays.equals(Arrays.copyOf(bytes, HEADER.length), HEADER)
                ? parseFrom(bytes, HEADER.length)
                : new Contents(ByteBuffer.wrap(bytes), 0, List.of());
    }

    /**
     * Finds the first entry by the bytes of its index, since damage may have hit the lengths that lead to it. A value
     * could look like an entry, so the entries that reach furthest into the file are taken.
     */
    private Contents search(byte[] bytes) {
        byte[] index = LogEntryProto.newBuilder().setIndex(first).build().toByteArray();
        Contents best = new Contents(ByteBuffer.wrap(bytes), 0, List.of());
        for (int at = 0; at + index.length <= bytes.length; at = Math.max(at + 1, best.soundLength())) {
            if (Arrays.equals(bytes, at, at + index.length, index, 0, index.length)) {
                for (int start = Math.max(0, at - MAX_BYTES_BEFORE_INDEX); start < at; start++) {
                    Contents found = parseFrom(bytes, start);
                    if (!found.entries().isEmpty() && found.soundLength() > best.soundLength()) {
                        best = found;
                    }
                }
            }
        }
        return best;
    }

    private Contents parseFrom(byte[] bytes, int start) {
        List<LogEntryProto> entries = new ArrayList<>();
        int soundLength = start;
        ByteBuffer rest = ByteBuffer.wrap(bytes).position(start);
        for (long index = first; index <= last; index++) {
            Optional<LogEntryProto> entry = nextEntry(rest);
            if (entry.isEmpty() || entry.get().getIndex() != index) {
                break;
            }
            entries.add(entry.get());
            soundLength = rest.position();
        }
        return new Contents(ByteBuffer.wrap(bytes), soundLength, entries);
    }

    /** Moves past the next entry, if that is sound. */
    private static Optional<LogEntryProto> nextEntry(ByteBuffer rest) {
        try {
            CodedInputStream input = CodedInputStream.newInstance(rest);
            byte[] entry = input.readByteArray();
            byte[] frame = new byte[input.getTotalBytesRead()];
            rest.get(frame);
            boolean sound =
                    entry.length > 0 && rest.remaining() >= Integer.BYTES && rest.getInt() == Checksum.of(frame);
            return sound ? Optional.of(LogEntryProto.parseFrom(entry)) : Optional.empty();
        } catch (IOException malformed) {
            return Optional.empty();
        }
    }
}
