package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.testing.KnownIssue;

/** Each of two models that are compared is read with its own types. The revision's type counts too far. */
final class ComparedLibrariesTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # the revision | its types      | the old model  | its types      | libraries
            new            | new/types      | old            | old/types      | new/types
            new            | new/types      | old            | old/types      | old/types
            new            | new/types      | old            | old/types      | old/types new/types
            new            | new/types      | old            | old/types      | .
            new/plc        | new/types      | old/plc        | old/types      | new/types
            new/plc        | new/types      | old/plc        | old/types      | new
            new/plc        | new/types      | old/plc        | old/blocks     | new/types
            new/plc        | new/types      | old/control    | old/types      | new/types old/types
            new/plc/line   | new/types      | old/plc        | old/types      | old/types new/types
            new/plc/line   | new/types      | old/plc        | old/types      | old new
            new            | new/types      | old/plc        | old/types      | new/types old/types
            work/plc/line  | work/types     | work/old/plc   | work/old/types | work/old/types work/types
            new/plc/line   | new/types      | old/plc        | old/blocks     | new/types old/blocks
            work/plc/line  | work/types     | work/old/plc   | work/old/types | work/types work/old/types
            work           | work/types     | work/old       | work/old/types | work/types
            work           | work/types     | work/old       | work/old/types | work
            work           | work/types     | work/old       | work/old/types |
            work/plc       | work/types     | work/old/plc   | work/old/types | work/types
            work/plc       | work/types     | work/old/plc   | work/old/types | .
            work/next      | work/next/types| work           | work/types     | work/types
            """)
    void neitherModelGetsTheTypesOfTheOther(
            String revision, String types, String old, String oldTypes, @Nullable String libraries) throws IOException {
        writeType(types, 6);
        writeType(oldTypes, 3);

        assertThat(compare(1, revision, old, libraries)).contains("NEW: Line.fits");
    }

    @ParameterizedTest
    @ValueSource(strings = {"shared", "new/vendor"})
    void aLibraryThatExistsOnceServesBoth(String library) throws IOException {
        writeType(library, 3);

        assertThat(compare(0, "new", "old", library)).contains("nothing new");
    }

    @Test
    void aTypeThatTheRevisionLacksIsNotTakenFromAnOldModelInItsFolder() throws IOException {
        writeType("work/old/types", 3);

        assertThat(compare(2, "work", "work/old", null)).contains("Tally");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # the revision | its types      | the old model  | its types      | library        | its rival
            new/plc        | new/types      | old/control    | old/types      | new/types      | old/types
            new/plc/line   | new/types      | old/plc        | old/types      | new/types      | old/types
            new/plc/line   | new/types      | old/plc        | old/types      | old/types      | new/types
            new/plc/line   | new/types      | old/plc        | old/types      | new            | old/types
            new/plc/line   | new/lib/types  | old/plc        | old/lib/types  | new/lib/types  | old/lib/types
            new            | new/types      | old/plc        | old/types      | new/types      | old/types
            new/plc/line   | new/types      | old/plc        | old/blocks     | new/types      | old/blocks
            work/plc/line  | work/types     | work/old/plc   | work/old/types | work/types     | work/old/types
            work/plc/line  | work/types     | work/old/plc   | work/old/types | work/old/types | work/types
            new/control    | new/types/sub  | old/plc        | old/types      | new/types      | old/types
            new/control    | new/types      | old/plc        | old/a/b/blocks | new/types      | old/a/b/blocks
            work/next/plc  | work/next/types| work           | work/types     | work/next/types| work/types
            new/plc        | new/types      | old/plc        | good/types     | good/types     | new/types
            """)
    void typesThatCannotBeToldApartAreRefused(
            String revision, String types, String old, String oldTypes, String library, String rival)
            throws IOException {
        writeType(types, 6);
        writeType(oldTypes, 3);

        assertThat(compare(2, revision, old, library)).contains("cannot tell", folder.resolve(rival) + ";");
    }

    @Test
    void aModelMayMoveWhileItsTypesStayTheSame() throws IOException {
        writeType("new/types", 3);
        writeType("old/types", 3);

        assertThat(compare(0, "new/plc/line", "old/plc", "new/types")).contains("nothing new");
    }

    @Test
    void revisionsThatGiveTheOldModelDifferentTypesAreRefused() throws IOException {
        writeType("old/types", 6);
        writeType("old/cell/types", 3);
        writeType("new/cell/types", 6);

        assertThat(new BlockCommands(folder)
                        .check(
                                2,
                                writeModel("new/cell"),
                                writeModel("new"),
                                "--against=" + writeModel("old"),
                                "--library=" + folder.resolve("new/cell/types")))
                .contains("in a command of its own");
    }

    @ParameterizedTest
    @CsvSource({"new/vendor, old/vendor, new/types", "new/vendor, old/vendor, old/types", "store, store, new/types"})
    void aLinkedLibraryStandsWhereItsLinkIs(String store, String oldStore, String library) throws IOException {
        writeType(store + "/v6", 6);
        writeType(oldStore + "/v3", 3);
        writeType(oldStore + "/v6", 6);
        link("new/types", store + "/v6");
        link("old/types", oldStore + "/v3");

        assertThat(compare(1, "new/plc", "old/plc", library)).contains("NEW: Line.fits");
    }

    @Test
    void modelsInOneLinkedFolderKeepTheirTypes() throws IOException {
        writeType("new/types", 6);
        writeType("old/types", 3);
        writeModel("common");
        link("new/plc", "common");
        link("old/plc", "common");

        assertThat(compare(1, "new/plc", "old/plc", "new/types")).contains("NEW: Line.fits");
    }

    @Test
    void aRevisionDoesNotGetTheTypesOfAnother() throws IOException {
        writeType("old/types", 3);
        writeType("good/types", 3);
        writeType("new/types", 6);

        assertThat(new BlockCommands(folder)
                        .check(
                                1,
                                writeModel("good/plc"),
                                writeModel("new/plc"),
                                "--new-only",
                                "--against=" + writeModel("old/plc"),
                                "--library=" + folder.resolve("good/types"),
                                "--library=" + folder.resolve("new/types")))
                .contains("NEW: Line.fits", "nothing new");
    }

    @Test
    void theOldModelSearchesNoRevisionInItsFolder() throws IOException {
        writeType("work/types", 3);
        writeType("work/good/types", 3);
        writeType("work/bad/types", 6);

        assertThat(new BlockCommands(folder)
                        .check(
                                1,
                                writeModel("work/good"),
                                writeModel("work/bad"),
                                "--new-only",
                                "--against=" + writeModel("work")))
                .contains("NEW: Line.fits", "nothing new");
    }

    @Test
    void aSecondModelInASubfolderTakesNoLibraryAway() throws IOException {
        for (String types : List.of("old/types", "old/cell/types", "new/types", "new/cell")) {
            writeType(types, 3);
        }
        writeType("new/cell/types", 6);

        assertThat(new BlockCommands(folder)
                        .check(
                                1,
                                writeModel("new"),
                                writeModel("new/cell"),
                                "--new-only",
                                "--against=" + writeModel("old"),
                                "--library=" + folder.resolve("new/cell/types")))
                .contains("NEW: Line.fits");
    }

    @Test
    void aTypeThatAMovedRevisionAddsHidesNoneOfTheOldModel() throws IOException {
        writeType("vendor", 3);
        writeType("new/types", 6);
        Files.createDirectories(folder.resolve("old/types"));

        assertThat(compare(2, "new/control", "old/plc", "new/types vendor")).contains("cannot tell");
        assertThat(compare(1, "new/control", "old/plc", "new/types old/types vendor"))
                .contains("NEW: Line.fits");
    }

    @Test
    void aMovedModelsHiddenLibraryIsARival() throws IOException {
        writeType("old/.deps/types", 3);
        writeType("new/.deps/types", 6);

        assertThat(compare(2, "new/control", "old/plc", "new/.deps/types")).contains("cannot tell");
    }

    @Test
    @KnownIssue(
            because = "a hidden folder is searched only under the library's own path",
            failsWith = "expected: 2 but was: 0")
    void soIsOneThatWasAlsoRenamed() throws IOException {
        writeType("old/.deps/blocks", 3);
        writeType("new/.deps/types", 6);

        assertThat(compare(2, "new/control", "old/plc", "new/.deps/types")).contains("cannot tell");
    }

    @Test
    @KnownIssue(because = "any namesake around the checkout is a rival", failsWith = "expected: 0 but was: 2")
    void anotherRevisionsOverrideIsNoRival() throws IOException {
        writeType("vendor", 3);
        writeType("night/r2/plc", 2);
        var _ = writeModel("night/r2/plc");

        assertThat(compare(0, "night/r1/plc", "release/plc", "vendor")).contains("nothing new");
    }

    @Test
    void aSharedLibraryMayOverrideAnother() throws IOException {
        writeType("patched", 3);
        writeType("vendor", 6);

        assertThat(compare(0, "new", "old", "patched vendor"))
                .contains("nothing new")
                .doesNotContain("Line.fits");
    }

    @Test
    void aSecondRevisionCannotHideTheOldModelsTypes() throws IOException {
        writeType("old/cell/types", 3);
        writeType("new/cell/types", 6);
        writeType("vendor", 6);

        assertThat(new BlockCommands(folder)
                        .check(
                                2,
                                writeModel("new"),
                                writeModel("old/cell"),
                                "--new-only",
                                "--against=" + writeModel("old"),
                                "--library=" + folder.resolve("new"),
                                "--library=" + folder.resolve("vendor")))
                .contains("in a command of its own");
    }

    private void link(String name, String target) throws IOException {
        Files.createDirectories(folder.resolve(name).resolveSibling(""));
        Files.createSymbolicLink(folder.resolve(name), folder.resolve(target));
    }

    private void writeType(String where, int limit) throws IOException {
        new BlockXml("Tally")
                .in("PART")
                .vars("Output", "N INT")
                .on("PART", "N := (N + 1) MOD %s;".formatted(limit + 1))
                .write(Files.createDirectories(folder.resolve(where)), "fbt");
    }

    private String compare(int exitCode, String revision, String old, @Nullable String libraries) throws IOException {
        List<String> options = new ArrayList<>(List.of(
                writeModel(revision).toString(),
                "--new-only",
                "--against",
                writeModel(old).toString()));
        if (libraries != null) {
            Splitter.on(' ').split(libraries).forEach(library -> options.add("--library=" + folder.resolve(library)));
        }
        return new BlockCommands(folder).check(exitCode, options.toArray());
    }

    private Path writeModel(String where) throws IOException {
        Path own = Files.createDirectories(folder.resolve(where));
        Files.writeString(own.resolve("Counter.fbt"), """
                <FBType Name="Counter"><InterfaceList><EventInputs><Event Name="PART"/></EventInputs></InterfaceList>
                <FBNetwork><FB Name="tally" Type="Tally"/>
                <EventConnections><Connection Source="PART" Destination="tally.PART"/></EventConnections></FBNetwork></FBType>
                """);
        return Files.writeString(own.resolve("main.tnces"), """
                import "Counter.fbt"
                module Feeder { output event seen = feed  place gap = 1  transition feed : gap[1, 1] -> gap }
                configuration Line { instance feeder : Feeder  instance plc : Counter  connect feeder.seen -> plc.PART
                  invariant fits : plc.tally.N <= 3 }
                """);
    }
}
