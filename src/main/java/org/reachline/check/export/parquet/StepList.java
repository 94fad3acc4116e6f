package org.reachline.check.export.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.reachline.states.numbered.EdgeAction;

/** The form in which steps wait on a disk until their table is written, since a graph may have more than the heap holds. */
final class StepList {
    private static final int END = -2;
    private static final int SWITCH = -1;

    private StepList() {}

    /** Adds steps to a stream, which stays open. One thread uses it. */
    static final class Appender implements AutoCloseable {
        private final DataOutputStream output;

        Appender(OutputStream stream) throws IOException {
            OutputStream leftOpen = new BufferedOutputStream(stream) {
                @Override
                public void close() throws IOException {
                    flush();
                }
            };
            output = new DataOutputStream(new BufferedOutputStream(new ZstdOutputStreamNoFinalizer(leftOpen, 1)));
        }

        void add(EdgeAction action) {
            write(action, output);
        }

        @Override
        public void close() throws IOException {
            try (output) {
                output.writeInt(END);
            }
        }
    }

    static void read(Path file, Consumer<EdgeAction> reader) throws IOException {
        try (DataInputStream input = new DataInputStream(
                new BufferedInputStream(new ZstdInputStreamNoFinalizer(Files.newInputStream(file))))) {
            for (Optional<EdgeAction> next = read(input); next.isPresent(); next = read(input)) {
                reader.accept(next.orElseThrow());
            }
        }
    }

    static void write(EdgeAction action, DataOutput output) {
        String switchName = action.switchName();
        try {
            output.writeInt(switchName == null ? action.transitions().size() : SWITCH);
            for (String name : switchName == null ? action.transitions() : List.of(switchName)) {
                byte[] bytes = name.getBytes(UTF_8);
                output.writeInt(bytes.length);
                output.write(bytes);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns nothing at the end of a list. */
    static Optional<EdgeAction> read(DataInput input) {
        try {
            int count = input.readInt();
            if (count == END) {
                return Optional.empty();
            }
            List<String> names = new ArrayList<>();
            while (names.size() < (count == SWITCH ? 1 : count)) {
                byte[] bytes = new byte[input.readInt()];
                input.readFully(bytes);
                names.add(new String(bytes, UTF_8));
            }
            return Optional.of(
                    count == SWITCH ? new EdgeAction(List.of(), names.getFirst()) : new EdgeAction(names, null));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
