package org.reachline.check.export.parquet;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.states.numbered.EdgeAction;

/** Writes the table that says what the number of each step in the edges stands for. */
final class StepRows {
    private static final MessageType SCHEMA = MessageTypeParser.parseMessageType("""
            message steps {
              required int64 step;
              required binary label (STRING);
              optional binary switch (STRING);
              required group transitions (LIST) { repeated group list { required binary element (STRING); } }
            }""");

    private static final long BYTES_OF_A_ROW_GROUP = 16 << 20;

    private StepRows() {}

    /** Writes each step of some {@link StepList lists} once, sorted by their labels, and returns how many they are. */
    static long write(List<Path> lists, String graph, OutputStream output, Path scratchFolder) throws IOException {
        try (StepSorter byId = new StepSorter(
                        Comparator.comparingLong(EdgeAction::id).thenComparing(EdgeAction::label), scratchFolder);
                StepSorter byLabel = new StepSorter(
                        Comparator.comparing(EdgeAction::label).thenComparingLong(EdgeAction::id), scratchFolder)) {
            for (Path list : lists) {
                StepList.read(list, byId::add);
            }
            long count = 0;
            for (PeekingIterator<EdgeAction> actions = Iterators.peekingIterator(byId.sorted());
                    actions.hasNext();
                    count++) {
                EdgeAction action = requireNonNull(actions.next());
                requireOwnNumber(
                        !actions.hasNext() || requireNonNull(actions.peek()).id() != action.id(), action);
                byLabel.add(action);
            }
            ParquetFile file = new ParquetFile(SCHEMA, graph, output);
            for (Iterator<EdgeAction> sorted = byLabel.sorted(); sorted.hasNext(); Interruption.poll()) {
                writeRowGroup(StepSorter.take(sorted, BYTES_OF_A_ROW_GROUP), file);
            }
            file.finish();
            return count;
        }
    }

    static void requireOwnNumber(boolean isOwn, EdgeAction action) {
        checkState(isOwn, "the step '%s' has the same number as another", action.label());
    }

    private static void writeRowGroup(List<EdgeAction> actions, ParquetFile file) {
        file.writeRowGroup(actions.size(), pages -> {
            try (ColumnWriteStore store = ParquetProperties.builder().build().newColumnWriteStore(SCHEMA, pages)) {
                RecordConsumer rows = new ColumnIOFactory().getColumnIO(SCHEMA).getRecordWriter(store);
                actions.forEach(action -> write(action, rows));
                rows.flush();
                store.flush();
            }
        });
    }

    private static void write(EdgeAction action, RecordConsumer rows) {
        rows.startMessage();
        field(rows, "step", 0, () -> rows.addLong(action.id()));
        field(rows, "label", 1, () -> rows.addBinary(Binary.fromString(action.label())));
        Optional.ofNullable(action.switchName())
                .ifPresent(name -> field(rows, "switch", 2, () -> rows.addBinary(Binary.fromString(name))));
        field(rows, "transitions", 3, () -> {
            rows.startGroup();
            if (!action.transitions().isEmpty()) {
                field(
                        rows,
                        "list",
                        0,
                        () -> action.transitions().forEach(name -> {
                            rows.startGroup();
                            field(rows, "element", 0, () -> rows.addBinary(Binary.fromString(name)));
                            rows.endGroup();
                        }));
            }
            rows.endGroup();
        });
        rows.endMessage();
    }

    private static void field(RecordConsumer rows, String name, int index, Runnable content) {
        rows.startField(name, index);
        content.run();
        rows.endField(name, index);
    }
}
