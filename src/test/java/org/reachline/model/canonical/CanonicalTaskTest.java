package org.reachline.model.canonical;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.compose.Composer;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.property.PlainVerdicts;
import org.reachline.testing.Draft;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomClaims;
import org.reachline.testing.RandomModels;

final class CanonicalTaskTest {
    private static final int MODELS = Integer.getInteger("reachline.models", 200);

    @Test
    void renamingReorderingAndMovingBetweenFilesKeepTheBytes() {
        for (int seed = 0; seed < MODELS; seed++) {
            Draft draft = RandomModels.draft(seed);
            assertThat(bytes(draft.restyled(seed).model())).as("seed %s", seed).isEqualTo(bytes(draft.model()));
        }
    }

    @Test
    void theDecodedTaskHasTheSameOutcomeAndTheSameBytes() {
        for (int seed = 0; seed < MODELS; seed++) {
            Task task = RandomModels.task(seed);
            CanonicalTask canonical = CanonicalTask.of(task);
            Task decoded = CanonicalTask.decode(canonical.bytes());

            Outcome restored = canonical.restore(PlainExplorer.explore(decoded));

            Outcomes.assertAgree(task, PlainExplorer.explore(task), restored, "seed " + seed);
            assertThat(CanonicalTask.of(decoded).bytes()).isEqualTo(canonical.bytes());
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Cylinder(5)|Cylinder(6)",
                "place idle = 1|place idle = 2",
                "[travel, inf]|[travel, 9]",
                "when home|when not home",
                "not ctl.holding or|ctl.holding or",
                "holding or cyl|holding and cyl",
                "when ctl.worn|when ctl.idle",
                "when ctl.worn|when ctl.worn keep ctl",
                "connect cyl.home -> ctl.home|''",
                "initial Fast|initial Slow",
                "initial Fast|initial Fast firing concurrent",
                "initial Fast|initial Fast timing earliest"
            })
    void aChangeOfMeaningChangesTheBytes(String before, String after) {
        assertThat(bytes(Models.parse(Models.PUSHER.replace(before, after))))
                .isNotEqualTo(bytes(Models.parse(Models.PUSHER)));
    }

    @Test
    void theOrderOfOperandsIsIgnored() {
        String model = "module M { place a = 1, b, c = 2 } configuration C { instance m : M invariant i : %s }";
        assertThat(bytes(Models.parse(model.formatted("m.a + m.b == m.c or (m.a and not m.b)"))))
                .isEqualTo(bytes(Models.parse(model.formatted("(not m.b and m.a) or m.c == m.b + m.a"))));
    }

    @Test
    void theOrderOfInstancesPropertiesAndTheirOperandsIsIgnored() {
        String station =
                "module S { place idle = 1, busy  transition start : idle[0, 9] -> busy  transition end : busy -> idle }";
        Task one = withClaims(station + """
                configuration Run { instance a : S  instance b : S  instance c : S }
                property p : live a
                property q : AG (EF a.idle and EF b.busy)""");
        Task other = withClaims(station + """
                configuration Run { instance c : S  instance b : S  instance a : S }
                property q : AG (EF b.busy and EF a.idle)
                property p : live a""");

        assertThat(CanonicalTask.of(one).bytes())
                .isEqualTo(CanonicalTask.of(other).bytes());
    }

    @Test
    void verdictsComeBackInTheOrderOfTheClaims() {
        Composer composer = new Composer(Store.NONE, new MemoryPool(1 << 30));
        int judged = 0;
        for (int seed = 0; seed < 60; seed++) {
            Task task = RandomClaims.task(seed);
            CanonicalTask canonical = CanonicalTask.of(task);
            Task reversed = new Task(
                    task.model(),
                    task.entries(),
                    task.seeksStandstill(),
                    task.seeksTimeLock(),
                    task.claims().reversed());
            assertThat(CanonicalTask.of(reversed).bytes()).as("seed %s", seed).isEqualTo(canonical.bytes());

            Optional<Outcome> outcome = NoVerdictException.unlessOverBudget(
                    () -> composer.compose(CanonicalTask.decode(canonical.bytes()), _ -> {})
                            .outcome());
            outcome.ifPresent(found ->
                    PlainVerdicts.assertRight(task, canonical.restore(found).verdicts()));
            judged += outcome.isPresent() ? 1 : 0;
        }
        assertThat(judged).isGreaterThan(20);
    }

    private static Task withClaims(String text) {
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        return new Task(
                parsed.model(),
                List.of(0),
                false,
                parsed.properties().stream().map(Property::claim).toList());
    }

    @Test
    void namesInMessagesAreRestored() {
        CanonicalTask canonical = CanonicalTask.of(
                Task.of(Models.parse("module M { place few = 1, many = 7 } configuration Line { instance m : M }")));
        Configuration decoded =
                CanonicalTask.decode(canonical.bytes()).model().configurations().getFirst();
        Place place = decoded.places().stream()
                .filter(any -> any.tokens() == 7)
                .findAny()
                .orElseThrow();

        assertThat(canonical.restoreNames(place.name() + " in " + decoded.name()))
                .isEqualTo("m.many in Line");
    }

    private static byte[] bytes(Model model) {
        return CanonicalTask.of(Task.of(model)).bytes();
    }
}
