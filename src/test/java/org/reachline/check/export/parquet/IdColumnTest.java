package org.reachline.check.export.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.testing.DuckDb;

class IdColumnTest {
    /** No graph of a test has ids of more than 20 bits. */
    @Test
    void duckDbReadsIdsOfEveryWidthFromGroupsOfAnyLength(@TempDir Path folder) throws IOException, SQLException {
        MessageType schema = MessageTypeParser.parseMessageType("message states { required int64 id; }");
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetFile file = new ParquetFile(schema, "graph", bytes);
        IdColumn column = new IdColumn(schema.getColumns().getFirst());
        SplittableRandom random = new SplittableRandom(1);
        List<Long> ids = new ArrayList<>();
        for (int bits = 0; bits <= 62; bits++) {
            for (int rows : new int[] {1, 2, 33, 34, 128, 129, 130, 257, 300}) {
                for (long id : random.longs(rows, 0, 1L << bits).toArray()) {
                    column.add(id);
                    ids.add(id);
                }
                file.writeRowGroup(rows, store -> column.write(rows, store));
            }
        }
        file.finish();
        for (String name : List.of("states/all.parquet", "edges/all.parquet", "steps.parquet")) {
            Files.createDirectories(folder.resolve(name).getParent());
            Files.write(folder.resolve(name), bytes.toByteArray());
        }

        assertThat(DuckDb.query(folder, "select id from states"))
                .map(Long::valueOf)
                .isEqualTo(ids);
        // A reader skips row groups by their least and greatest ids.
        assertThat(DuckDb.query(folder, "select id from states where id between 1000 and 1000000"))
                .map(Long::valueOf)
                .isEqualTo(ids.stream()
                        .filter(id -> id >= 1_000 && id <= 1_000_000)
                        .toList());
    }
}
