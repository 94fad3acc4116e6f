package org.reachline.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.ConfigurationResult;
import org.reachline.check.Result;
import org.reachline.model.Configuration;
import org.reachline.platform.store.Folders;
import org.reachline.states.part.GraphPart;
import org.reachline.testing.DuckDb;
import org.reachline.testing.Models;

class ParquetCommandTest {
    private static final String RACKS = """
            module Rack(n) { place free = n, used  transition put : free -> used  transition take : used[1, 2] -> free when free }
            configuration Run { instance a : Rack(14)  instance b : Rack(15)  instance c : Rack(16)  instance d : Rack(40) }
            """;

    @TempDir
    Path folder;

    static List<String> models() {
        return List.of(Models.PUSHER, Models.PALLET_LOOP, RACKS, "configuration Empty { }");
    }

    @ParameterizedTest
    @MethodSource("models")
    void duckDbFindsTheChecksStatesEdgesAndDeadlocks(String text) throws IOException, SQLException {
        Result.Complete result = (Result.Complete)
                export(text, "graph", "--json").expect(0).results().getFirst();
        Path graph = folder.resolve("graph");

        assertThat(DuckDb.query(graph, "select count(*), count(distinct id), min(id), max(id) + 1 from states"))
                .containsExactly("%1$s|%1$s|0|%1$s".formatted(result.states()));
        assertThat(DuckDb.query(graph, "select count(*) from edges join steps using (step) join states on target = id"))
                .containsExactly(result.edges().toString());
        assertThat(DuckDb.query(
                        graph, "select count(*) from (select distinct configuration, * exclude (id) from states)"))
                .containsExactly(result.states().toString());
        assertThat(DuckDb.query(graph, "select distinct configuration from states anti join edges on source = id"))
                .containsExactlyInAnyOrderElementsOf(result.configurations().stream()
                        .filter(ConfigurationResult::deadlock)
                        .map(ConfigurationResult::name)
                        .toList());
        JsonNode manifest =
                new ObjectMapper().readTree(graph.resolve("manifest.json").toFile());
        assertThat(manifest.get("states").bigIntegerValue()).isEqualTo(result.states());
        assertThat(manifest.get("edges").bigIntegerValue()).isEqualTo(result.edges());
        Map<String, String> listed = new TreeMap<>();
        manifest.get("files")
                .forEach(file ->
                        listed.put(file.get("path").asText(), file.get("sha256").asText()));
        assertThat(Maps.filterKeys(checksums(graph), name -> !name.equals("manifest.json")))
                .isEqualTo(listed);
        assertThat(DuckDb.query(
                        graph, "select decode(value) from parquet_kv_metadata('%s/**/*.parquet')".formatted(graph)))
                .hasSize(listed.size())
                .containsOnly(manifest.get("graph").asText());
    }

    @Test
    void theFilesHoldTheSameStatesAndEdgesAsTheTexts() throws IOException, SQLException {
        export(Models.PALLET_LOOP, "graph").expect(0);
        CommandRun.of(
                        "export",
                        folder.resolve("model.tnces"),
                        "--data",
                        folder.resolve("other"),
                        "-o",
                        folder.resolve("graph.aut"),
                        "--markings",
                        folder.resolve("states.tsv"))
                .expect(0);
        Path graph = folder.resolve("graph");

        List<String> edges = Files.readAllLines(folder.resolve("graph.aut"));
        assertThat(
                        ImmutableMultiset.copyOf(
                                DuckDb.query(
                                        graph,
                                        "select format('({}, \"wait {}, {}\", {})', source, wait, label, target) from edges join steps using (step)")))
                .isEqualTo(ImmutableMultiset.copyOf(edges.subList(1, edges.size())));
        Configuration net = Models.parse(Models.PALLET_LOOP).configurations().getFirst();
        long[] stops = net.clockStops();
        String marking = IntStream.range(0, stops.length)
                .mapToObj(place ->
                        "if(%1$s > 0, if(%1$s > 1, %1$s || '*', '') || '%2$s' || if(%3$s > 0, '@' || %3$s, ''), null)"
                                .formatted(
                                        "marking.\"" + net.places().get(place).name() + "\"",
                                        net.places().get(place).name(),
                                        stops[place] == 0
                                                ? "0"
                                                : "clocks.\""
                                                        + net.places()
                                                                .get(place)
                                                                .name() + "\""))
                .collect(Collectors.joining(", "));
        assertThat(DuckDb.query(
                        graph,
                        "select id, configuration, concat_ws(' ', %s) from states order by id".formatted(marking)))
                .isEqualTo(Files.readAllLines(folder.resolve("states.tsv")).stream()
                        .skip(1)
                        .map(line -> line.substring(0, line.lastIndexOf('\t')).replace('\t', '|'))
                        .toList());
    }

    @Test
    void theManualsQueryFindsTheStepsIntoADeadlock() throws IOException, SQLException {
        export(Models.PUSHER, "graph").expect(0);
        Matcher query = Pattern.compile("```sql\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("docs/export.md")));
        assertThat(query.find()).isTrue();

        assertThat(DuckDb.query(folder.resolve("graph"), query.group(1).replace("'graph/", "'" + folder + "/graph/")))
                .containsExactly("Slow|fire ctl.wear|2|2|1");
        assertThat(DuckDb.query(
                        folder.resolve("graph"),
                        "select switch, transitions from steps where len(transitions) != 1 order by label"))
                .contains("null|[ctl.go, cyl.start]", "derate|[]");
    }

    @Test
    void theFilesDependNeitherOnTheThreadsNorOnTheStore() throws IOException {
        export(RACKS, "one", "--threads=1").expect(0);
        export(RACKS, "three", "--threads=3", "--no-reuse").expect(0);
        Folders.deleteIfExists(folder.resolve("data/store"));
        Files.writeString(folder.resolve("data/store"), "nothing can be stored here");
        export(RACKS, "no store").expect(0);

        assertThat(checksums(folder.resolve("one")))
                .hasSizeGreaterThan(4)
                .isEqualTo(checksums(folder.resolve("three")))
                .isEqualTo(checksums(folder.resolve("no store")));
    }

    @Test
    void aDamagedPartIsComputedAgain() throws IOException {
        export(Models.PALLET_LOOP, "first", "--method=explore").expect(0);
        try (Stream<Path> entries = Files.list(folder.resolve("data/store"))) {
            List<Path> parts = new ArrayList<>();
            for (Path entry : entries.toList()) {
                if (new String(Files.readAllBytes(entry), ISO_8859_1).contains("part " + GraphPart.VERSION + " ")) {
                    parts.add(entry);
                }
            }
            byte[] bytes = Files.readAllBytes(parts.getFirst());
            bytes[bytes.length / 2] ^= 1;
            Files.write(parts.getFirst(), bytes);
        }

        export(Models.PALLET_LOOP, "second").expect(0);

        assertThat(checksums(folder.resolve("second"))).isEqualTo(checksums(folder.resolve("first")));
    }

    @Test
    void partsMakeAWholeGraphOnlyOnceAllAreThere() throws IOException, SQLException {
        export(Models.PALLET_LOOP, "whole").expect(0);

        assertThat(export(Models.PALLET_LOOP, "graph", "--part=3/3").expect(0).err())
                .contains("other parts are still missing");
        export(Models.PALLET_LOOP, "graph", "--part=1/3", "--no-reuse").expect(0);
        assertThat(folder.resolve("graph/manifest.json")).doesNotExist();
        assertThat(export(Models.PUSHER, "graph", "--part=2/3").expect(2).err()).contains("files of another graph");
        assertThat(export(Models.PALLET_LOOP, "graph", "--part=2/3").expect(0).err())
                .contains("the graph is complete");

        assertThat(folder.resolve("graph").toFile().list())
                .containsExactlyInAnyOrder("states", "edges", "steps.parquet", "manifest.json");
        for (String table : List.of("states", "edges", "steps")) {
            String all = "select t::varchar from " + table + " t order by 1";
            assertThat(DuckDb.query(folder.resolve("graph"), all))
                    .isEqualTo(DuckDb.query(folder.resolve("whole"), all));
        }
    }

    @Test
    void anExportOfAnotherGraphReplacesAllFiles() throws IOException {
        export(RACKS, "graph").expect(0);
        export(Models.PUSHER, "graph").expect(0);
        export(Models.PUSHER, "fresh").expect(0);

        assertThat(checksums(folder.resolve("graph"))).isEqualTo(checksums(folder.resolve("fresh")));
    }

    @Test
    void aFolderWithSomebodyElsesFilesIsLeftAlone() throws IOException {
        Path foreign = Files.writeString(
                Files.createDirectories(folder.resolve("graph")).resolve("manifest.json"), "{}");

        assertThat(export(Models.PUSHER, "graph").expect(2).err()).contains("no file of an export");
        assertThat(foreign).hasContent("{}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0/3", "4/3", "1", "1/0", "a/b"})
    void aWrongPartIsRefused(String part) throws IOException {
        assertThat(export(Models.PUSHER, "graph", "--part=" + part).expect(2).err())
                .contains("--part takes K/N");
        assertThat(folder.resolve("graph")).doesNotExist();
    }

    @Test
    void placesThatDifferOnlyInCaseCannotBeReadForEachOther() throws IOException, SQLException {
        String valve = """
                module Valve { place open = 1, Open  transition there : open[1, inf] -> Open  transition back : Open[2, inf] -> open }
                configuration Line { instance v : Valve }
                """;
        Path graph = folder.resolve("graph");

        assertThat(export(valve, "graph").expect(0).err()).contains("v.Open#1", "v.open#2");

        assertThat(
                        DuckDb.query(
                                graph,
                                "select marking.\"v.open#2\", marking.\"v.Open#1\", clocks.\"v.Open#1\" from states order by id"))
                .containsExactly("1|0|0", "0|1|0");
        assertThatThrownBy(() -> DuckDb.query(graph, "select marking.\"v.Open\" from states"))
                .isInstanceOf(SQLException.class);
    }

    private CommandRun export(String text, String output, String... options) throws IOException {
        Path model = Files.writeString(folder.resolve("model.tnces"), text);
        Object[] command = {
            "export", model, "--data", folder.resolve("data"), "--format=parquet", "-o", folder.resolve(output)
        };
        return CommandRun.of(ObjectArrays.concat(command, options, Object.class));
    }

    private static Map<String, String> checksums(Path export) throws IOException {
        Map<String, String> checksums = new TreeMap<>();
        try (Stream<Path> files = Files.walk(export)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                checksums.put(
                        export.relativize(file).toString(),
                        Hashing.sha256().hashBytes(Files.readAllBytes(file)).toString());
            }
        }
        return checksums;
    }
}
