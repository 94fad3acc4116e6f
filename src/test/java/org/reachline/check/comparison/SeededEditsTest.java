package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.check.RevisionComparison.Verdict;
import org.reachline.check.comparison.EditedLines.Edit;
import org.reachline.model.language.iec.files.BlockOptions;
import org.reachline.model.task.CheckOptions;

/** Each weakening is stopped and each harmless edit passes, beside a further harmless edit that the seed draws. */
final class SeededEditsTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 1);
    /** The first end a literal. {@link ControllersAloneTest} edits the options, which would take the ports from a plant. */
    private static final Set<String> ELSEWHERE = Set.of("us", "ms", "s", "min", "h", "application", "trigger", "io");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachEditGetsItsVerdict(boolean verdictsOnly, @TempDir Path folder) {
        try (RevisionGate gate = new RevisionGate(folder, CheckOptions.DEFAULT.withVerdictsOnly(verdictsOnly))) {
            assertSoftly(softly -> {
                for (int seed = 0; seed < SEEDS; seed++) {
                    Random random = new Random(2L * seed + (verdictsOnly ? 1 : 0));
                    for (Edit edit : EditedLines.ALL) {
                        Result result = gate.compare(
                                EditedLines.files(edit.line()),
                                EditedLines.files(withHarmlessEdit(edit, random)),
                                gate::check);
                        RevisionComparison against = result.against();
                        softly.assertThat(Findings.of(result))
                                .as("%s %s", edit, result.status())
                                .isEmpty();
                        if (edit.loss().isEmpty()) {
                            softly.assertThat(against.verdict(result.status()))
                                    .as("%s: %s", edit, against.weakened())
                                    .isEqualTo(Verdict.NOTHING_NEW);
                        } else {
                            softly.assertThat(against.weakened())
                                    .as("%s", edit)
                                    .anyMatch(line -> line.startsWith(edit.loss()));
                        }
                    }
                }
            });
        }
    }

    /** Half of the edits stay alone, since a revision with the same nets takes another way through the comparison. */
    private static String withHarmlessEdit(Edit edit, Random random) {
        String revised = edit.appliedTo(edit.line());
        List<Edit> others = EditedLines.ALL.stream()
                .filter(other ->
                        other.line().equals(edit.line()) && other.loss().isEmpty() && other.isApartFrom(edit))
                .toList();
        return random.nextBoolean()
                ? revised
                : others.get(random.nextInt(others.size())).appliedTo(revised);
    }

    /** A new word of the grammar, or a new option of controllers, fails this until an edit touches a declaration with it. */
    @Test
    void everyConstructIsEdited() throws IOException {
        String manual = Files.readString(Path.of("docs/language.md"));
        String grammar = Splitter.on("```")
                .splitToList(manual.substring(manual.indexOf("## Grammar")))
                .get(1);
        Set<String> words = new TreeSet<>();
        Pattern.compile("\"([^\"\\s]+)\"").matcher(grammar).results().forEach(word -> words.add(word.group(1)));
        Stream.of(BlockOptions.Kind.values()).forEach(kind -> words.add(kind.word()));
        String edited = EditedLines.ALL.stream().flatMap(Edit::touchedLines).collect(Collectors.joining("\n"));

        assertThat(words).hasSizeGreaterThan(80);
        assertThat(Sets.difference(words, ELSEWHERE))
                .filteredOn(word -> !Pattern.compile(word.matches("\\w+") ? "\\b" + word + "\\b" : Pattern.quote(word))
                        .matcher(edited)
                        .find())
                .isEmpty();
    }
}
