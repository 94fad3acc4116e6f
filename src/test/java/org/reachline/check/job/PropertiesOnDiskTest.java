package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.CheckOptions.Method;
import org.reachline.testing.ExtremePair;
import org.reachline.testing.ExtremePair.Way;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;

/** Properties of a model whose moves do not fit the memory. */
final class PropertiesOnDiskTest {
    private static final String MIXED = "property mixed : a.todo and (AG a.done < 40)";

    @TempDir
    Path data;

    @Test
    void eachHasItsVerdictAndAFarFailureItsTrace() {
        Result.Complete result = checkWithoutRoomForMoves();

        assertThat(result.undecided()).isEmpty();
        assertThat(Findings.of(result)).extracting(Finding::name).contains("safe", "both");
        assertThat(traceOf("safe", result)).hasSize(120);
    }

    @Test
    void aConjunctionHasItsTraceThoughTheMovesDoNotFit() {
        assertThat(traceOf("both", checkWithoutRoomForMoves())).isNotEmpty();
    }

    @Test
    void anotherPropertyHasItsVerdictThoughTheMovesDoNotFit() {
        Result.Complete result = checkWithoutRoomForMoves(MIXED);

        assertThat(result.undecided()).isEmpty();
        assertThat(Findings.of(result)).extracting(Finding::name).contains("mixed");
    }

    @Test
    void anotherPropertyHasItsTraceThoughTheMovesDoNotFit() {
        assertThat(traceOf("mixed", checkWithoutRoomForMoves(MIXED)))
                .as("the trace of mixed")
                .isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "(AG a.done < 41) and (AG a.todo < 41), true, 0",
        "(AG a.done < 41) and (AG a.done < 2), false, 2",
        "(AG a.done < 41) or (AG a.done < 2), true, 0",
        "(AG a.done < 3) or (AG a.done < 2), false, 2",
        "(EF a.done == 2) and (EF a.done == 41), false, 0",
        "(EF a.done == 41) and (AG not deadlock), false, 120",
        "not ((EF a.done == 1) and (AG a.done < 41)), false, 1"
    })
    void questionsOfWhatIsReachableMayBeJoined(String formula, boolean holds, int steps) {
        Result.Complete result = checkWithoutRoomForMoves("property p : " + formula);

        assertThat(result.undecided()).isEmpty();
        assertThat(result.properties().getLast().holds()).isEqualTo(holds);
        if (!holds) {
            assertThat(traceOf("p", result)).hasSize(steps);
        }
    }

    @Test
    void aPremiseThatNeverHoldsIsStillNoticed() {
        Result.Complete result = checkWithoutRoomForMoves("""
                property idle : AG (a.done > 40 implies a.todo)
                property last : AG (a.done == 40 implies not a.todo)
                property ends : AG EF deadlock
                """);

        assertThat(result.undecided()).isEmpty();
        assertThat(result.warnings()).singleElement().asString().contains("property idle holds only because");
    }

    @ParameterizedTest
    @ValueSource(longs = {1 << 20, 2 << 20})
    void whatIsReachableAndTheTimeLocksAreDecidedInLittleMemory(long memoryBytes) {
        Result.Complete result = check(memoryBytes, """
                module Order { place todo = 30, done  anytime transition make : todo -> done }
                module Loop { place start = 1, a, timer = 1  transition begin : start[1, inf] -> a
                  transition spin : a -> a  transition ring : timer[2, inf] -> timer }
                configuration A { instance a : Order  instance b : Order  instance c : Order  instance l : Loop }
                allow no_standstill
                property stops : EF deadlock  property runs : AG not deadlock  property few : AG a.done < 2
                property fills : EF a.done == 30  property overflows : EF a.done == 31
                """);

        assertThat(result.undecided()).isEmpty();
        assertThat(result.failedProperties())
                .extracting(PropertyResult::name)
                .containsExactlyInAnyOrder("no_time_lock", "stops", "few", "overflows");
    }

    /** Both models have the same states. With diagrams, the first is judged in half of this memory, and the second not in twice as much. */
    @Test
    @KnownIssue(
            because = "a long wait takes more memory with each switch that can come meanwhile",
            failsWith = "[what 300 switches leave undecided]")
    void aLongWaitNeedsLittleMoreMemoryForManySwitches() {
        assertThat(checkLongWaitBeside(1, Method.DIAGRAMS).undecided()).isEmpty();
        assertThat(checkLongWaitBeside(300, Method.DIAGRAMS).undecided())
                .as("what 300 switches leave undecided")
                .isEmpty();
    }

    @Test
    void withZonesALongWaitBesideManySwitchesFits() {
        assertThat(checkLongWaitBeside(300, Method.ZONES).undecided()).isEmpty();
    }

    /** By its form the last property is the dearest, so it is judged after the long wait. */
    @Test
    void aPropertyIsJudgedThoughAnEarlierOneFitsNowhere() {
        Result.Complete result = check(
                8 << 20,
                Method.DIAGRAMS,
                new ExtremePair(Way.SWITCHES, 300, Way.TIMER, 40).text(0)
                        + "\nproperty small : AF AF AF AF AF (clock.a or clock.b)");

        assertThat(result.undecided()).isNotEmpty();
        assertThat(result.properties()).anyMatch(property -> property.name().equals("small") && property.holds());
    }

    private Result.Complete checkLongWaitBeside(int switches, Method method) {
        return check(8 << 20, method, new ExtremePair(Way.SWITCHES, switches, Way.TIMER, 40).text(0));
    }

    private static List<Counterexample.Entry> traceOf(String name, Result.Complete result) {
        return result.properties().stream()
                .filter(property -> property.name().equals(name))
                .collect(MoreCollectors.onlyElement())
                .counterexample()
                .trace();
    }

    private Result.Complete checkWithoutRoomForMoves() {
        return checkWithoutRoomForMoves("""
                property safe : AG a.done + b.done + c.done < 120
                property both : (AG a.done < 40) and (AG b.done < 40)
                """);
    }

    private Result.Complete checkWithoutRoomForMoves(String properties) {
        String text = """
                module Order { place todo = 40, done  anytime transition make : todo -> done }
                configuration A { instance a : Order  instance b : Order  instance c : Order }
                allow no_standstill
                """ + properties;
        return check(4 << 20, text);
    }

    private Result.Complete check(long memoryBytes, String text) {
        return check(memoryBytes, Method.EXPLORE, text);
    }

    private Result.Complete check(long memoryBytes, Method method, String text) {
        CheckOptions exploring = new CheckOptions(false, method, 0, Long.MAX_VALUE, false, 5_000);
        try (LocalChecker checker = new LocalChecker(data, 1, memoryBytes)) {
            return (Result.Complete) checker.check("model", () -> ModelReader.parse(Models.sources(text)), exploring)
                    .result()
                    .join();
        }
    }
}
