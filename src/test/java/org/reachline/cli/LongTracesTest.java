package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.testing.KnownIssue;

/** Which traces a result keeps when they do not all fit, with and without an earlier revision in the store. */
final class LongTracesTest {
    private static final String ORDER = """
            module Order(n) { place todo = n, made
              transition make : todo[1, inf] -> made
              transition again : n * made[1, inf] -> n * todo }
            """;

    private static final String SHIFT = """
            module Shift { place idle = 1, short, long, todo = 130000
              transition brief : idle -> short  transition full : idle -> long
              transition make : todo[1, inf] -> when long
              transition skimp : todo[1, inf] -> when short and todo >= 5000 }
            """;

    @TempDir
    Path folder;

    @Test
    void aLongTraceOfAPropertyLeavesRoomForALaterShortOne() throws IOException {
        assertThat(traceLengths("""
                configuration A { instance o : Order(249990) }
                property long : AG o.todo
                property short : AG o.made < 20
                """)).containsExactly(20);
    }

    @Test
    void invariantsAndPropertiesShareOneLimit() throws IOException {
        assertThat(traceLengths("""
                configuration A { instance o : Order(126000)  invariant some : o.todo }
                property few : AG o.made < 125000
                """)).containsExactly(125_000);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "configuration A { instance o : Order(130000)  invariant late : o.todo %s }|invariant early : o.made < 125000",
                "configuration A { instance o : Order(130000) }  property late : AG o.todo  %s|property early : AG o.made < 125000"
            })
    void aTraceThatGaveWayIsBackOnceItsRivalIsGone(String model, String rival) throws IOException {
        assertThat(traceLengths(model.formatted(rival))).containsExactly(125_000);
        assertThat(traceLengths(model.formatted(""))).containsExactly(130_000);
    }

    @Test
    void aGoalOnTheWayToOneThatIsTooFarHasItsTraceInAComposition() throws IOException {
        assertThat(traceLengths("""
                module Stock { place left = 260000  transition take : left -> }
                configuration A { instance s : Stock  invariant some : s.left > 120000 }
                """, "--method=compose")).containsExactly(140_000);
    }

    @Test
    void anExitThatLeadsToNoFindingLeavesRoomForOneThatDoes() throws IOException {
        assertThat(traceLengths("""
                configuration A { instance o : Order(130000) }
                configuration B { instance o : Order(1) }
                configuration C { instance o : Order(2)  invariant some : o.todo }
                initial A
                switch toB : A -> B when o.made >= 125000  switch toC : A -> C when not o.todo
                """)).containsExactly(130_003);
    }

    @Test
    void anExitThatIsTooFarDoesNotHideANearerOneToTheSameTarget() throws IOException {
        assertThat(traceLengths("""
                configuration A { instance o : Order(260000) }
                configuration B { instance o : Order(1) }
                configuration C { instance o : Order(2)  invariant some : o.todo }
                initial A
                switch toB : A -> B when o.made >= 125000
                switch late : A -> C when not o.todo  switch early : A -> C when o.made >= 130000
                """)).containsExactly(130_003);
    }

    @Test
    void anExitIsSoughtFromAnEntryThatCanBeReachedWithoutIt() throws IOException {
        assertThat(traceLengths("""
                module Tool { place ok = 1 }
                configuration Start { instance o : Order(130000)  instance t : Tool }
                configuration A { instance o : Order(9)  instance t : Tool }
                configuration B { instance o : Order(1) }
                configuration C { instance o : Order(2)  invariant some : o.todo }
                initial Start
                switch begin : Start -> A when not o.todo keep t
                switch toB : A -> B when o.made >= 1  switch toC : A -> C when o.made >= 5
                switch back : C -> A when not o.todo
                """)).containsExactly(130_009);
    }

    @Test
    void anExitIsSoughtFromAnEntryWhoseOwnRouteGaveWay() throws IOException {
        assertThat(traceLengths("""
                module Tool { place ok = 1 }
                configuration Before { instance o : Order(100000) }
                configuration Start { instance o : Order(130000)  instance t : Tool }
                configuration A { instance o : Order(9)  instance t : Tool }
                configuration B { instance o : Order(1) }
                configuration C { instance o : Order(2)  invariant some : o.todo }
                configuration D { instance o : Order(3) }
                configuration E { instance o : Order(4) }
                initial Before
                switch toD : Before -> D when o.made >= 90000  switch toE : Before -> E when o.made >= 95000
                switch start : Before -> Start when not o.todo
                switch begin : Start -> A when not o.todo keep t
                switch toB : A -> B when o.made >= 1  switch toC : A -> C when o.made >= 5
                switch back : C -> A when not o.todo
                """)).containsExactly(230_010);
    }

    @Test
    void anUrgentExitThatLeadsToNoFindingLeavesRoomForOneThatDoes() throws IOException {
        assertThat(traceLengths(SHIFT + """
                configuration A { instance s : Shift }
                configuration B { instance o : Order(1) }
                configuration C { instance o : Order(2)  invariant some : o.todo }
                initial A
                urgent switch toB : A -> B when s.short and s.todo < 5000
                switch toC : A -> C when not s.todo
                """, "--method=explore")).containsExactly(130_004);
    }

    @Test
    @KnownIssue(
            because = "a result has no room for a trace of more than 250,000 steps",
            failsWith = "[] to contain exactly (and in same order): [250001]")
    void aFindingHasItsTraceHoweverLong() throws IOException {
        assertThat(traceLengths("configuration A { instance o : Order(250001)  invariant some : o.todo }"))
                .containsExactly(250_001);
    }

    @Test
    void aPlannedEndLeavesRoomForAFinding() throws IOException {
        assertThat(traceLengths(SHIFT + """
                configuration A { instance s : Shift  invariant some : s.todo }
                allow deadlock in A
                """, "--method=explore")).containsExactly(130_001);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "module Rest { place p = 1 }",
                "module Rest { place p = 1  anytime transition idle : p -> p }",
                "module Rest { place p = 1, q = 1  transition spin : p -> p  transition t : q[1, inf] -> q }"
            })
    void aPlannedEndLeavesRoomForADeadlockStandstillOrTimeLockInItsGroup(String rest) throws IOException {
        assertThat(traceLengths(SHIFT + rest + """

                configuration A { instance s : Shift }
                configuration End { instance s : Shift }
                configuration Stuck { instance s : Shift  instance r : Rest }
                initial A
                switch finish : A -> End when s.short and s.todo < 5000 keep s
                switch fail : A -> Stuck when not s.todo keep s
                allow deadlock in End
                allow no_standstill in A
                """, "--method=explore")).containsExactly(130_002);
    }

    @Test
    void theWayToAPlannedEndLeavesRoomForThatToAFinding() throws IOException {
        assertThat(traceLengths("""
                module Off { place p = 1 }
                configuration A { instance o : Order(130000) }
                configuration End { instance off : Off }
                configuration C { instance o : Order(2)  invariant some : o.todo }
                initial A
                switch finish : A -> End when o.made >= 125000  switch toC : A -> C when not o.todo
                allow deadlock in End
                """)).containsExactly(130_003);
    }

    private List<Integer> traceLengths(String declarations) throws IOException {
        return traceLengths(declarations, "--method=auto");
    }

    private List<Integer> traceLengths(String declarations, String method) throws IOException {
        Path model = Files.writeString(folder.resolve("model.tnces"), ORDER + declarations);
        CommandRun run = CommandRun.of(
                "check",
                model,
                "--json",
                method,
                "--keep-graph",
                "--data",
                folder.resolve("data"),
                "--threads=1",
                "--memory=512m");
        return ((Result.Complete) run.expect(1).results().getFirst())
                .counterexamples().stream()
                        .filter(found -> found.traceLeftOut() == null)
                        .map(found -> found.trace().size())
                        .toList();
    }
}
