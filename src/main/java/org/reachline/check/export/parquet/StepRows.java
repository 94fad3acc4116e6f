package org.reachline.check.export.parquet;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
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

    private StepRows() {}

    /** Writes each of some actions once, sorted by their labels, and returns how many they are. */
    static int write(Stream<EdgeAction> actions, String graph, OutputStream output) throws IOException {
        List<EdgeAction> sorted =
                actions
                        .collect(Collectors.toMap(EdgeAction::id, action -> action, StepRows::requireSame))
                        .values()
                        .stream()
                        .sorted(Comparator.comparing(EdgeAction::label).thenComparingLong(EdgeAction::id))
                        .toList();
        ParquetFile file = new ParquetFile(SCHEMA, graph, output);
        if (!sorted.isEmpty()) {
            file.writeRowGroup(sorted.size(), pages -> {
                try (ColumnWriteStore store =
                        ParquetProperties.builder().build().newColumnWriteStore(SCHEMA, pages)) {
                    RecordConsumer rows =
                            new ColumnIOFactory().getColumnIO(SCHEMA).getRecordWriter(store);
                    sorted.forEach(action -> write(action, rows));
                    rows.flush();
                    store.flush();
                }
            });
        }
        file.finish();
        return sorted.size();
    }

    /** Takes two actions with one id, and returns either. */
    static EdgeAction requireSame(EdgeAction one, EdgeAction other) {
        checkState(
                one.label().equals(other.label()),
                "the steps '%s' and '%s' have the same number",
                one.label(),
                other.label());
        return one;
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
