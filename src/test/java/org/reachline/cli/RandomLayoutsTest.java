package org.reachline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.model.language.ComparedLibraries;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;

/** However two versions of a project are laid out, each is read with its own version of an edited file, or is refused. */
final class RandomLayoutsTest {
    private static final int LAYOUTS = 600;
    private static final List<List<String>> PROJECTS = List.of(
            List.of("old", "new"),
            List.of("old", "revisions/a"),
            List.of("new/old", "new"),
            List.of("old", "old/next"));

    @TempDir
    Path folder;

    private final Random random = new Random(61_499);

    @Test
    void anEditIsSeenOrRefused() throws IOException {
        int seen = 0;
        for (int number = 0; number < LAYOUTS; number++) {
            seen += isRead(folder.resolve("layout" + number)) ? 1 : 0;
        }
        assertThat(seen).isGreaterThan(LAYOUTS / 2);
    }

    private boolean isRead(Path top) throws IOException {
        List<String> projects = PROJECTS.get(random.nextInt(PROJECTS.size()));
        Path before = top.resolve(projects.getFirst());
        Path after = top.resolve(projects.getLast());
        String home = any("", "plc", "plc/line", "control");
        String types = any("types", "blocks", "lib/iec/types");
        Path old = writeModel(before.resolve(home));
        Path revision = writeModel(after.resolve(any(home, home, "", "plc", "control/line")));
        Path oldTypes = before.resolve(types);
        Path newTypes = after.resolve(any(types, types, "types", "lib/own/blocks"));
        boolean editsConstant = random.nextBoolean();
        // The revision may add the file, which then overrides the vendor's, or remove such a file.
        Path vendor = Files.createDirectories(top.resolve("vendor"));
        int edit = random.nextInt(4);
        writeEdited(edit == 0 ? vendor : oldTypes.resolve(any("", "counters")), editsConstant, 31);
        writeEdited(edit == 1 ? vendor : newTypes.resolve(any("", "counters", "a/b")), editsConstant, 67);
        for (Path library : List.of(oldTypes, newTypes)) {
            writeTally(Files.createDirectories(library), editsConstant ? "Tally" : "Other", "Limits::MOST");
        }
        List<Path> given = new ArrayList<>(
                List.of(List.of(newTypes), List.of(oldTypes), List.of(newTypes, oldTypes), List.of(oldTypes, newTypes))
                        .get(random.nextInt(4)));
        given.add(vendor);

        ComparedLibraries libraries = new ComparedLibraries(old, given);
        try {
            Sources first = libraries.collectOld(List.of(revision));
            Sources second = Sources.collect(revision, libraries.ofRevision(revision));
            var _ = ModelReader.parse(first);
            var _ = ModelReader.parse(second);
            String layout = "%s and %s with %s: %s, %s"
                    .formatted(
                            old,
                            revision,
                            given,
                            first.files().keySet(),
                            second.files().keySet());
            assertThat(textOf(first)).as(layout).contains("31").doesNotContain("67");
            assertThat(textOf(second)).as(layout).contains("67").doesNotContain("31");
            return true;
        } catch (ModelException _) {
            return false;
        }
    }

    private String any(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static String textOf(Sources model) {
        return String.join(
                " ",
                model.files().values().stream()
                        .map(bytes -> new String(bytes, UTF_8))
                        .toList());
    }

    private static void writeEdited(Path where, boolean isConstant, int limit) throws IOException {
        Files.createDirectories(where);
        if (isConstant) {
            Files.writeString(where.resolve("Limits.gcf"), """
                    <GlobalConstants Name="Limits"><GlobalConstants>
                    <VarDeclaration Name="MOST" Type="INT" InitialValue="%s"/></GlobalConstants></GlobalConstants>
                    """.formatted(limit));
        } else {
            writeTally(where, "Tally", String.valueOf(limit));
        }
    }

    private static void writeTally(Path where, String name, String limit) throws IOException {
        new BlockXml(name)
                .in("PART")
                .vars("Output", "N INT")
                .on("PART", "N := %s;".formatted(limit))
                .write(where, "fbt");
    }

    private static Path writeModel(Path where) throws IOException {
        return new BlockXml("Counter")
                .in("PART")
                .block("tally", "Tally")
                .wire("Event", "PART tally.PART")
                .write(Files.createDirectories(where), "fbt");
    }
}
