package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.check.Counterexample;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.report.Playback;
import org.reachline.check.report.PropertyReplay;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Location;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.property.PlainVerdicts;
import org.reachline.testing.CyclingLines;
import org.reachline.testing.Models;
import org.reachline.testing.RandomClaims;

/** Holds whole checks of random properties to the verdicts on the listed graph, and replays their traces by name. */
final class RandomPropertiesTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 25);

    @ParameterizedTest
    @EnumSource(names = {"AUTO", "EXPLORE"})
    void eachPropertyHasItsVerdictAndATraceThatReplays(CheckOptions.Method method, @TempDir Path data) {
        List<Counterexample> found = check(method, data, seed -> withProperties(RandomClaims.task(seed)));

        assertThat(found).filteredOn(one -> one.loop() != null).hasSizeGreaterThan(SEEDS / 10);
    }

    /** Local properties alone leave a model in parts, which may have several entries. */
    @ParameterizedTest
    @EnumSource(names = {"AUTO", "EXPLORE"})
    void localPropertiesAreJudgedPartByPartAsOnTheWholeGraph(CheckOptions.Method method, @TempDir Path data) {
        List<Counterexample> found = check(
                method,
                data,
                seed -> seed % 3 == 0
                        ? withProperties(
                                RandomClaims.withLocalClaims(Task.of(Models.parse(SwitchWebs.text(seed))), seed))
                        : CyclingLines.model(2 * seed));

        assertThat(found)
                .filteredOn(one -> one.trace().stream().anyMatch(entry -> entry.switchName() != null))
                .hasSizeGreaterThan(SEEDS / 5);
    }

    /** By the press alone, a wait could carry over {@code resume}. That is never open, and {@code restart} leads to the same state. */
    @ParameterizedTest
    @EnumSource(names = {"COMPOSE", "EXPLORE"})
    void aWaitDoesNotGoOnAfterASwitchThatEndsIt(CheckOptions.Method method, @TempDir Path data) {
        assertChecksRight(method, data, """
                module Press {
                  place down = 1, up
                  transition rise : down[5, inf] -> up
                  transition fall : up[1, inf] -> down
                  property stroke : down leads to up within 9
                }
                module Key { place off = 1, turned  transition release : turned[1, inf] -> off }
                configuration Start { instance press : Press  instance key : Key }
                configuration Run extends Start { }
                initial Start
                urgent switch restart : Start -> Run
                switch resume : Start -> Run when key.turned keep all
                """);
    }

    @ParameterizedTest
    @EnumSource(names = {"COMPOSE", "EXPLORE"})
    void aLoopOfSwitchesReplaysIfOnlyAnotherTaskHasFairness(CheckOptions.Method method, @TempDir Path data) {
        assertChecksRight(method, data, """
                module Lamp { place lit = 1  transition blink : lit[1, inf] -> lit  fair blink }
                module Press {
                  place up = 1, down, moving = 1, still
                  transition fall : up[1, inf] -> down
                  anytime transition jog : moving -> still when down
                }
                configuration Start { instance lamp : Lamp }
                configuration Run { instance press : Press }
                initial Start
                switch begin : Start -> Run
                urgent switch retry : Run -> Run when press.down keep all
                property returns : press.fall leads to press.up
                """);
    }

    private static void assertChecksRight(CheckOptions.Method method, Path data, String text) {
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        CheckOptions options = new CheckOptions(true, method, 0, 1_000_000, false, 5_000);
        try (LocalChecker checker = new LocalChecker(data, 2, 1 << 28)) {
            Result result =
                    checker.check("press", () -> parsed, options).result().join();
            assertRight(parsed, result, method);
        }
    }

    private static List<Counterexample> check(CheckOptions.Method method, Path data, LongFunction<ParsedModel> models) {
        CheckOptions options = new CheckOptions(true, method, 0, 1_000_000, false, 5_000);
        List<Counterexample> found = new ArrayList<>();
        try (LocalChecker checker = new LocalChecker(data, 2, 1 << 28)) {
            for (long seed = 0; seed < SEEDS; seed++) {
                ParsedModel parsed = models.apply(seed);
                Result result = checker.check("seed " + seed, () -> parsed, options)
                        .result()
                        .join();

                found.addAll(assertRight(parsed, result, seed));
            }
        }
        return found;
    }

    /** Returns the counterexamples. */
    static List<Counterexample> assertRight(ParsedModel parsed, Result result, Object seed) {
        List<Counterexample> found = new ArrayList<>();
        assertThat(result).as("seed %s", seed).isInstanceOf(Result.Complete.class);
        List<PropertyResult> own = ((Result.Complete) result)
                .properties().stream()
                        .filter(one -> Allowance.named(one.name())
                                .filter(name -> name != Allowance.FAIR_PATH_EXISTS)
                                .isEmpty())
                        .toList();
        assertThat(own)
                .as("seed %s", seed)
                .extracting(PropertyResult::title, PropertyResult::holds, PropertyResult::value, PropertyResult::least)
                .isEqualTo(expected(parsed, ((Result.Complete) result).entered()));
        Playback playback = new Playback(parsed.model());
        for (PropertyResult failed :
                own.stream().filter(property -> !property.holds()).toList()) {
            Playback.End end = playback.play(failed.counterexample(), _ -> {});
            assertThat(PropertyReplay.of(parsed, failed.counterexample(), end))
                    .as("seed %s: %s", seed, failed)
                    .isEqualTo(new PropertyReplay(null, true));
            found.add(failed.counterexample());
        }
        return found;
    }

    static ParsedModel withProperties(Task task) {
        List<Property> properties = new ArrayList<>();
        for (Claim claim : task.claims()) {
            int judged = claim.scope().presence().indexOf(ClaimScope.Presence.JUDGED);
            String configuration = judged < 0
                    ? null
                    : task.model().configurations().get(judged).name();
            properties.add(
                    new Property("p" + properties.size(), claim, new Location("main.tnces", 1, 1), "", configuration));
        }
        return new ParsedModel(task.model(), properties);
    }

    private static List<Tuple> expected(ParsedModel parsed, Set<String> entered) {
        List<Verdict> verdicts = PlainVerdicts.of(new Task(
                parsed.model(),
                List.of(parsed.model().initial()),
                false,
                Lists.transform(parsed.properties(), Property::claim)));
        List<Tuple> expected = new ArrayList<>();
        List<Boolean> fairPaths = new ArrayList<>();
        Streams.forEachPair(parsed.properties().stream(), verdicts.stream(), (property, verdict) -> {
            if (property.name().equals(Allowance.FAIR_PATH_EXISTS.word())) {
                fairPaths.add(verdict.holds());
            } else if (property.configuration() == null || entered.contains(property.configuration())) {
                expected.add(tuple(property.title(), verdict.holds(), verdict.value(), verdict.least()));
            }
        });
        if (!fairPaths.isEmpty()) {
            expected.addFirst(tuple(Allowance.FAIR_PATH_EXISTS.word(), !fairPaths.contains(false), null, null));
        }
        return expected;
    }
}
