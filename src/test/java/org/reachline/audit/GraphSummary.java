package org.reachline.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.reachline.testing.DuckDb;

/**
 * What DuckDB finds in an export that looks complete. The record keeps this in place of the files. Its sums of hashes
 * cover every id, label, marking and clock, but not the order of the rows or their division into files.
 *
 * @param states as the manifest or the first line gives them, like {@code edges}
 * @param edgeHashes the same in each format
 * @param stateHashes empty for {@code aut}, which has no markings
 * @param flaws where the export contradicts itself
 */
record GraphSummary(long states, long edges, String edgeHashes, String stateHashes, List<String> flaws) {
    /** Returns nothing unless a user would take the output for a whole graph. */
    static Optional<GraphSummary> read(Path output) {
        try {
            if (Files.isRegularFile(output)) {
                return Optional.of(ofText(output));
            }
            return Files.exists(output.resolve("manifest.json")) ? Optional.of(ofTables(output)) : Optional.empty();
        } catch (IOException | SQLException failure) {
            return Optional.of(new GraphSummary(0, 0, "", "", List.of(failure.toString())));
        }
    }

    /** Whether another export, in any format, holds the graph of this one, which has markings. */
    boolean admits(GraphSummary other) {
        return flaws.isEmpty()
                && other.flaws.isEmpty()
                && states == other.states
                && edges == other.edges
                && edgeHashes.equals(other.edgeHashes)
                && (other.stateHashes.isEmpty() || stateHashes.equals(other.stateHashes));
    }

    private static GraphSummary ofText(Path file) throws SQLException {
        String[] found = DuckDb.query("""
                with lines as (
                  select line, starts_with(line, 'des') as head
                  from read_csv('%s', columns = {line: varchar}, delim = '\t', quote = '', auto_detect = false))
                select coalesce(max(regexp_extract(line, '(\\d+)\\)', 1)) filter (head), '0'),
                       coalesce(max(regexp_extract(line, '0, (\\d+),', 1)) filter (head), '0'),
                       sum(hash(line)) filter (not head)
                from lines""".formatted(file)).getFirst().split("\\|", -1);
        return new GraphSummary(Long.parseLong(found[0]), Long.parseLong(found[1]), found[2], "", List.of());
    }

    private static GraphSummary ofTables(Path folder) throws IOException, SQLException {
        JsonNode manifest =
                AuditJson.MAPPER.readTree(folder.resolve("manifest.json").toFile());
        long states = manifest.path("states").asLong();
        long edges = manifest.path("edges").asLong();
        var flaws = new ArrayList<String>();
        for (JsonNode entry : manifest.path("files")) {
            Path file = folder.resolve(entry.path("path").asText());
            if (!MoreFiles.asByteSource(file)
                    .hash(Hashing.sha256())
                    .toString()
                    .equals(entry.path("sha256").asText())) {
                flaws.add(entry.path("path").asText() + " has another checksum");
            }
        }
        for (String rule : List.of(
                "count(*) = %1$d and count(distinct id) = %1$d and min(id) = 0 and max(id) < %1$d from states"
                        .formatted(states),
                "count(*) = %d and min(least(source, target)) = 0 and max(greatest(source, target)) < %d from edges"
                        .formatted(edges, states))) {
            if (!select(folder, rule).equals("true")) {
                flaws.add("not " + rule);
            }
        }
        return new GraphSummary(
                states, edges, select(folder, """
                        sum(hash(format('({}, "wait {}, {}", {})', source, wait, label, target)))
                        from edges join steps using (step)"""), select(folder, "sum(hash(states)) from states"), flaws);
    }

    private static String select(Path folder, String what) throws SQLException {
        return DuckDb.query(folder, "select " + what).getFirst();
    }
}
