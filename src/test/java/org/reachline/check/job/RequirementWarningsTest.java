package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.check.ConfigurationResult;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.State;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Task;
import org.reachline.semantics.warning.Warning;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.WholeGraph;

/** When {@code vacuous_property}, {@code not_kept} and {@code absent_place} are given. */
final class RequirementWarningsTest {
    private static final long FIRST_SEED = Long.getLong("reachline.seed", 0);
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 150);
    private static final Set<Warning.Kind> KINDS =
            Set.of(Warning.Kind.VACUOUS_PROPERTY, Warning.Kind.NOT_KEPT, Warning.Kind.ABSENT_PLACE);

    private static final String LINE = """
            module Press(time) { place up = 1, down, alarm
              transition lower : up[time, inf] -> down  transition raise : down[1, inf] -> up }
            module Door { place shut = 1 }
            configuration Day { instance door : Door  instance press : Press(1)  instance spare : Press(2) }
            initial Day
            """;

    @TempDir
    Path data;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            property p : press.alarm leads to press.up within 1                 | vacuous_property p
            property p : AG (press.alarm implies EF press.up)                   | vacuous_property p
            property p : AG (press.up and press.down implies press.alarm)       | vacuous_property p
            property p : press.up leads to press.up                             |
            property p : AG (press.down implies not press.up)                   |
            property p : AG (not press.alarm or press.up)                       |
            property p : AG (press.alarm implies press.up) allow vacuous_property |
            property p : press.lower leads to press.down                        |
            configuration B extends Day { property q : press.alarm leads to press.up } switch s : Day -> B | vacuous_property q
            configuration B extends Day { property q : AG (press.down implies door.shut) } switch s : Day -> B |
            switch s : Day -> Day keep door                                     | not_kept press at s, not_kept spare at s
            switch s : Day -> Day when press.up keep door                       | not_kept spare at s
            switch s : Day -> Day keep press, spare                             |
            switch s : Day -> Day                                               |
            switch s : Day -> Day keep door  allow not_kept in Day              |
            configuration B extends Day { instance press : Press(3) } switch s : Day -> B keep spare |
            """)
    void aWarningIsGivenOnlyWhereItsRuleSays(String rest, String expected) {
        assertThat(String.join(", ", subjects(check(LINE + rest)))).isEqualTo(expected == null ? "" : expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            instance door : Door  instance press2 : Press(1) | door.shut or press.down  | true
            instance door : Door  instance spare : Press(2)  | door.shut or press.down  | false
            instance door : Door                             | door.shut or press.down  | false
            instance press2 : Press(1)                       | door.shut or press.down  | false
            instance door : Door  instance press2 : Press(1) | press.up or press.down   | false
            instance door : Door  instance press2 : Press(1) | door.shut or press.down or press2.down | false
            """)
    void aPlaceIsMissedOnlyWhereItsInstanceMayHaveAnotherName(String night, String formula, boolean warns) {
        String text = LINE + "configuration Night { " + night + " } property p : EF (" + formula + ")\n";

        assertThat(subjects(check(text))).isEmpty();
        assertThat(subjects(check(text + "switch s : Day -> Night")))
                .isEqualTo(warns ? List.of("absent_place p") : List.of());
    }

    @Test
    void aLocalPropertyIsVacuousOnlyIfItIsSoInEveryEnteredConfiguration() {
        String text = """
                module Lamp(fuel) { place oil = fuel, lit  transition light : oil[1, inf] -> lit
                  property burns : light leads to lit }
                configuration Dry { instance lamp : Lamp(0) }
                configuration Filled { instance lamp : Lamp(1) }
                initial Dry
                """;

        assertThat(subjects(check(text))).containsExactly("vacuous_property lamp.burns");
        assertThat(subjects(check(text + "switch fill : Dry -> Filled"))).isEmpty();
    }

    @Test
    void aQueryGivesNoVerdictOnTheWarningsOfThePropertiesThatItReplaces() {
        String text = LINE + """
                configuration Night { instance door : Door  instance press2 : Press(1) }
                switch evening : Day -> Night  switch reset : Day -> Day keep door
                property p : AG (press.alarm implies door.shut)
                deny vacuous_property  deny not_kept  deny absent_place
                """;
        ParsedModel query = ModelReader.parse(Models.sources(text).withQuery("door.shut"));

        try (LocalChecker checker = new LocalChecker(data, 1, 1 << 28)) {
            Result.Complete result = check(checker, query, CheckOptions.Method.AUTO);

            assertThat(result.properties())
                    .extracting(PropertyResult::name)
                    .doesNotContain("vacuous_property", "absent_place");
            assertThat(result.propertyFailures().map(PropertyResult::name)).containsOnly("not_kept");
        }
    }

    @Test
    void eachKindCanBeDenied() {
        Result result = check(LINE + """
                configuration Night { instance door : Door  instance press2 : Press(1) }
                switch evening : Day -> Night  switch reset : Day -> Day keep door
                property p : AG (press.alarm implies door.shut)
                deny vacuous_property  deny not_kept  deny absent_place
                """);

        assertThat(Findings.of(result))
                .extracting(Finding::rule)
                .containsExactlyInAnyOrder("vacuous_property", "not_kept", "not_kept", "absent_place");
    }

    @ParameterizedTest
    @EnumSource
    void everyMethodWarnsAsTheWholeGraphSays(CheckOptions.Method method) {
        List<String> seen = new ArrayList<>();
        try (LocalChecker checker = new LocalChecker(data, 2, 1 << 28)) {
            for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
                String plain = DenseModels.sampleWithChoices(seed).text();
                Model model = Models.parse(plain);
                if (PlainExplorer.tryExplore(Task.of(model), 1_000).isEmpty()) {
                    continue;
                }
                Random random = new Random(seed);
                List<Place> places = model.configurations().getFirst().places();
                int trigger = random.nextInt(places.size());
                String text = plain
                        + "property a : %1$s leads to %2$s  property b : AG (%1$s implies %2$s)"
                                .formatted(
                                        places.get(trigger).name(),
                                        places.get(random.nextInt(places.size()))
                                                .name());
                ParsedModel parsed = ModelReader.parse(Models.sources(random.nextBoolean() ? text : plain));
                Set<State> states = new WholeGraph(parsed).states();
                List<String> expected = lostInstances(parsed, states);
                // Both configurations have the same places.
                if (!parsed.properties().isEmpty()
                        && states.stream().allMatch(state -> state.marking()[trigger] == 0)) {
                    expected.addAll(List.of("vacuous_property a", "vacuous_property b"));
                }
                Result.Complete result = check(checker, parsed, method);

                assertThat(subjects(result))
                        .as("seed %d: %s", seed, text)
                        .containsExactlyInAnyOrderElementsOf(expected);
                assertThat(result.configurations())
                        .flatExtracting(ConfigurationResult::violated)
                        .isSubsetOf("safe");
                seen.addAll(expected);
            }
        }
        assertThat(seen).anyMatch(one -> one.startsWith("not_kept")).anyMatch(one -> one.startsWith("vacuous"));
    }

    private static List<String> lostInstances(ParsedModel parsed, Set<State> states) {
        List<String> lost = new ArrayList<>();
        parsed.unkeptInstances().forEach(unkept -> {
            int[] declared =
                    State.declared(parsed.model(), unkept.change().source()).marking();
            if (states.stream()
                    .anyMatch(state -> state.configuration() == unkept.change().source()
                            && unkept.change().guard().holds(state.marking())
                            && IntStream.range(unkept.firstPlace(), unkept.endPlace())
                                    .anyMatch(place -> state.marking()[place] != declared[place]))) {
                lost.add("not_kept " + unkept.instance() + " at "
                        + unkept.change().name());
            }
        });
        return lost;
    }

    private Result.Complete check(String text) {
        try (LocalChecker checker = new LocalChecker(data, 1, 1 << 28)) {
            return check(checker, ModelReader.parse(Models.sources(text)), CheckOptions.Method.AUTO);
        }
    }

    private static Result.Complete check(LocalChecker checker, ParsedModel parsed, CheckOptions.Method method) {
        CheckOptions options = new CheckOptions(true, method, 0, 1_000_000, false, 5_000);
        Result result = checker.check("line", () -> parsed, options).result().join();
        assertThat(result).isInstanceOf(Result.Complete.class);
        return (Result.Complete) result;
    }

    private static List<String> subjects(Result.Complete result) {
        return result.warnings().stream()
                .filter(warning -> KINDS.contains(warning.kind()))
                .flatMap(warning -> warning.subjects().stream()
                        .map(subject -> warning.kind().allowance().word() + " " + subject.name()))
                .toList();
    }
}
