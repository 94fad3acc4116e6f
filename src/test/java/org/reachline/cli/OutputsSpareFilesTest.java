package org.reachline.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.cluster.ClusterFile;
import org.reachline.platform.store.Folders;
import org.reachline.testing.Models;
import org.reachline.tools.warmup.Loopback;

/** Crosses every option that writes with every kind of file that a command reads, and with files that it does not know. */
class OutputsSpareFilesTest {
    private static final String NET = "<?xml version='1.0'?><pnml><net id='n'><place id='p'/></net></pnml>";

    @TempDir
    Path folder;

    @TempDir
    Path data;

    @BeforeEach
    void writeFiles() throws IOException {
        write("main.tnces", "import \"lib.tnces\" import \"site.inc\"");
        write("lib.tnces", Models.PUSHER);
        write("site.inc", "\n");
        write("other.tnces", Models.PUSHER);
        write("empty.tnces", "");
        write("net.xml", NET);
        write("formulas.xml", "<!-- <testsuites> --><property-set/>");
        write("drawing.dot", "digraph plant { a -> b }");
        write("boxes.dot", "digraph states {\n  node [shape=box];\n  0 [label=\"idle\"];\n}\n");
        write("spec.aut", "des (0, 2, 2)\n(0, \"coin\", 1)\n(1, \"coffee\", 0)\n");
        write("notes.txt", " ".repeat(5000) + "notes");
        try (OutputStream packed = new GZIPOutputStream(Files.newOutputStream(folder.resolve("net.gz")))) {
            packed.write(NET.getBytes(UTF_8));
        }
        ClusterFile.create(List.of(Loopback.peer("a"))).write(folder.resolve("cluster.json"));
        Files.createSymbolicLink(folder.resolve("link"), Path.of("main.tnces"));
        Files.createLink(folder.resolve("hard-link"), folder.resolve("site.inc"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "check @main.tnces --junit OUT",
                "check @ --junit OUT",
                "check @other.tnces --against @main.tnces --traces @new --junit OUT",
                "check @main.tnces --traces OUT",
                "export @main.tnces --format aut -o OUT",
                "export @main.tnces --format dot -o OUT",
                "export @main.tnces --format parquet -o OUT",
                "export @main.tnces -o @new/graph.aut --markings OUT"
            })
    void anOutputIsRefusedBeforeAnyChange(String line) throws IOException {
        for (Path file : Folders.list(folder)) {
            assertRefused(line.replace("OUT", "@" + file.getFileName()));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "result ID --cluster @cluster.json --junit OUT",
                "token create ada --cluster @cluster.json -o OUT",
                "cluster init 127.0.0.1 -o OUT",
                "generate deep -o OUT"
            })
    void aCommandWithoutModelsSparesThemToo(String line) throws IOException {
        for (Path file : Folders.list(folder)) {
            if (Files.size(file) > 1) {
                assertRefused(line.replace("OUT", "@" + file.getFileName()));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g",
                "g/manifest.json",
                "g/steps.parquet",
                "g/states",
                "g/edges/a.parquet",
                "g/unfinished/a",
                "g/x/../manifest.json"
            })
    void theMarkingsTakeNoPlaceOfTheGraph(String markings) throws IOException {
        assertRefused("export @main.tnces --format parquet -o @g --markings @" + markings);
    }

    @Test
    void anOutputReplacesItsOwnKindAndNoOther() throws IOException {
        write("r.xml", "");
        for (String format : List.of("aut", "dot", "aut")) {
            run("check @main.tnces --traces @t --junit @r.xml").expect(1);
            run("export @main.tnces -o @g.gz --markings @m.tsv --format " + format)
                    .expect(0);
            run("export @main.tnces -o @p.parquet --markings @p.parquet/m.tsv.gz")
                    .expect(0);
        }
        write("t/r.xml", "\uFEFF<?xml version='1.0'?>\r\n<!-- merged -->\r\n<testsuite/>");
        run("check @main.tnces --traces @t --junit @t/r.xml").expect(1);

        assertThat(folder.resolve("t").toFile().list()).hasSize(2);
        assertRefused("check @main.tnces --junit @m.tsv");
        assertRefused("check @main.tnces --junit @x --traces @x");
        assertRefused("export @main.tnces --format aut -o @r.xml");
        assertRefused("export @main.tnces -o @g.aut --markings @g.gz");
    }

    @ParameterizedTest
    @ValueSource(strings = {"aut", "dot"})
    void aGraphWithoutEdgesAndWithALongFirstStateIsReplaced(String format) throws IOException {
        String places = IntStream.range(0, 200)
                .mapToObj("<place id='place%d'><initialMarking><text>1</text></initialMarking></place>"::formatted)
                .collect(Collectors.joining());
        write("still.pnml", NET.replace("<place id='p'/>", places));
        run("export @still.pnml -o @g --format " + format).expect(0);

        run("export @main.tnces -o @g --format " + format).expect(0);

        assertThat(folder.resolve("g")).content().contains("wait 0, fire");
    }

    @Test
    void aTraceTakesAnotherNameThanAForeignFileOrALink() throws IOException {
        run("check @main.tnces --traces @t").expect(1);
        Path trace = Folders.list(folder.resolve("t")).getFirst();
        Files.writeString(trace, "notes");
        Files.createSymbolicLink(Path.of(trace.toString().replace(".json", ".2.json")), folder.resolve("lib.tnces"));

        run("check @main.tnces --traces @t").expect(1);

        assertThat(trace).hasContent("notes");
        assertThat(folder.resolve("lib.tnces")).hasContent(Models.PUSHER);
        assertThat(Path.of(trace.toString().replace(".json", ".3.json")))
                .content()
                .contains("deadlock");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "states/1736400000000.parquet",
                "edges/0000000000000.parquet",
                "steps.parquet",
                "unfinished/notes.txt",
                "unfinished/lock",
                "unfinished/1736400000000.json"
            })
    void anExportKnowsItsFilesByMoreThanTheirNames(String name) throws IOException {
        write("g/unfinished/lock", "");
        write("g/" + name, "PAR1 measurements \3\0\0\0PAR1");

        assertRefused("export @main.tnces --format parquet -o @g");
    }

    @Test
    void aSoundParquetFileOfAnotherProgramStays() throws IOException, SQLException {
        run("export @main.tnces --format parquet -o @g").expect(0);
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("copy (select 1 as id) to '%s/g/states/1736400000000.parquet'".formatted(folder));
        }

        assertRefused("export @main.tnces --format parquet -o @g");
    }

    @Test
    void soDoesATableThatAnotherProgramHasRewrittenWithItsMetadata() throws IOException, SQLException {
        run("export @main.tnces --format parquet -o @g").expect(0);
        Path steps = folder.resolve("g/steps.parquet");
        Path original = Files.move(steps, folder.resolve("original.parquet"));
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("copy (select *, 'mine' as note from '%s') to '%s' (kv_metadata {'reachline.graph': 'a'})"
                    .formatted(original, steps));
        }

        assertRefused("export @main.tnces --format parquet -o @g");
    }

    @Test
    void aRewrittenTraceKeepsItsPermissions() throws IOException {
        run("check @main.tnces --traces @t").expect(1);
        Path trace = Files.setPosixFilePermissions(
                Folders.list(folder.resolve("t")).getFirst(), PosixFilePermissions.fromString("rwx------"));

        run("check @main.tnces --traces @t").expect(1);

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(trace)))
                .isEqualTo("rwx------");
    }

    @Test
    void anExportReplacesEmptyFiles() throws IOException {
        write("g/manifest.json", "");
        write("g/steps.parquet", "");

        run("export @main.tnces --format parquet -o @g").expect(0);
    }

    private void assertRefused(String line) throws IOException {
        Map<Path, String> before = contents();

        assertThat(run(line).exitCode()).as(line).isEqualTo(2);
        assertThat(contents()).as(line).isEqualTo(before);
    }

    /** In a line, an at sign stands for the folder. */
    private CommandRun run(String line) {
        return CommandRun.of(Stream.concat(
                        Stream.of(line.split(" ", -1)).map(word -> word.replace("@", folder + "/")),
                        line.matches("(check|export) .*")
                                ? Stream.of("--cluster=", "--threads=1", "--data=" + data)
                                : Stream.empty())
                .toArray());
    }

    private Map<Path, String> contents() throws IOException {
        Map<Path, String> contents = new TreeMap<>();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.toList()) {
                contents.put(file, Files.isDirectory(file) ? "" : Files.readString(file, ISO_8859_1));
            }
        }
        return contents;
    }

    private void write(String name, String text) throws IOException {
        Files.createDirectories(folder.resolve(name).getParent());
        Files.writeString(folder.resolve(name), text);
    }
}
