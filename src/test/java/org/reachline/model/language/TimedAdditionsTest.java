package org.reachline.model.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Transition;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

/** What {@code anytime}, {@code urgent} and a {@code keep} across arguments mean. */
final class TimedAdditionsTest {
    private static final String MILL = """
            module Mill(n) { place busy = 1, done  transition finish : busy[n, inf] -> done  %s }
            module Cell(n) { instance mill : Mill(n) }
            configuration New { instance cell : Cell(3) }
            configuration Worn { instance cell : Cell(5) }
            initial New
            %s
            """;

    @Test
    void anAnytimeTransitionFiresAtEveryMomentUntilSomethingIsDue() {
        assertThat(waits(MILL.formatted("anytime transition snap : busy[1, inf] -> done", "")))
                .containsExactly(1L, 2L, 3L, 3L);
    }

    @Test
    void theMomentsOfAStateAtRestEndWhenItsClocksHaveStopped() {
        assertThat(waits("""
                        module M { place armed = 1, other = 1, never
                          anytime transition press : armed -> never
                          transition blocked : other[2, inf] -> other when never }
                        configuration C { instance m : M }
                        """)).containsExactly(0L, 1L, 2L);
    }

    @Test
    void anUrgentSwitchLetsNoTimePass() {
        assertThat(waits(MILL.formatted("", "switch s : New -> Worn"))).containsExactly(3L, 0L);
        assertThat(waits(MILL.formatted("", "urgent switch s : New -> Worn"))).containsExactly(0L);
    }

    @Test
    void anInstanceThatIsKeptAcrossArgumentsKeepsItsTokensAndRestartsItsClocks() {
        Model model = Models.parse(MILL.formatted("", "switch s : New -> Worn keep cell"));
        State midway = new State(0, new int[] {2, 1}, new long[] {2, 0});

        assertThat(new Interpreter(model).edges(midway))
                .filteredOn(edge -> edge.move() instanceof Move.Reconfigure)
                .map(Edge::target)
                .containsExactly(new State(1, new int[] {2, 1}, new long[2]));
        assertThat(PlainExplorer.explore(model).shares().get(1).states()).isEqualTo(BigInteger.TWO);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "place spare = n",
                "transition take : n * done -> busy",
                "transition put : done -> n * busy",
                "transition test : done -> busy when busy < n",
                "output condition full = done >= n",
                "invariant few : done <= n"
            })
    void argumentsThatChangeMoreThanIntervalsCannotBeKept(String member) {
        assertThatThrownBy(() -> Models.parse(MILL.formatted(member, "switch s : New -> Worn keep cell")))
                .isInstanceOf(ModelException.class)
                .hasMessageContaining("change more than its intervals");
    }

    @Test
    void noNewWordIsReserved() {
        Model model = Models.parse("""
                module anytime { place urgent = 1, anytime, property
                  transition first : urgent -> anytime
                  transition anytime_too : anytime -> property }
                configuration urgent { instance urgent : anytime }
                switch one : urgent -> urgent keep urgent
                switch two : urgent -> urgent
                """);

        assertThat(model.hasAnytimeOrUrgent()).isFalse();
        assertThat(model.configurations().getFirst().transitions()).hasSize(2).allMatch(Transition::fallsDue);
    }

    @Test
    void aForcedTransitionCannotBeAnytime() {
        assertThatThrownBy(() -> Models.parse(MILL.formatted("anytime transition t : done -> busy on finish", "")))
                .isInstanceOf(ModelException.class)
                .hasMessageContaining("cannot have 'on'");
    }

    private static List<Long> waits(String text) {
        Interpreter interpreter = new Interpreter(Models.parse(text));
        return interpreter.edges(interpreter.initial()).stream()
                .map(edge -> edge.move().delay())
                .toList();
    }
}
