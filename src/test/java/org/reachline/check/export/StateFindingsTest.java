package org.reachline.check.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSetMultimap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.reachline.model.Model;
import org.reachline.model.language.text.Allowance;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;

final class StateFindingsTest {
    private static final String COUNTER = """
            module L { place w = 1, k = %d, j, up = 1, down
              transition x : w[5, inf] ->
              transition u : k -> j when up
              transition f : up -> down when not k
              %s }
            configuration C { instance l : L }
            """;
    private static final String WAY_BACK = "transition v : j -> k when down  transition g : down -> up when not j";

    @Test
    void everyStateOfALongTimeLockIsMarked() {
        assertThat(alongAPath(COUNTER.formatted(20_000, WAY_BACK), Allowance.NO_TIME_LOCK, 40_002))
                .containsExactly(List.of("property no_time_lock"));
    }

    @Test
    void noStateOfALongInstantThatEndsIsMarked() {
        assertThat(alongAPath(COUNTER.formatted(20_000, ""), Allowance.NO_TIME_LOCK, 20_000))
                .containsExactly(List.of());
    }

    @Test
    void aTimeLockThatIsTooLongToSearchIsUndecided() {
        assertThat(alongAPath(COUNTER.formatted(2_000_000, WAY_BACK), Allowance.NO_TIME_LOCK, 2_000))
                .containsExactly(List.of("undecided no_time_lock"));
    }

    @Test
    @KnownIssue(
            because = "each state is judged by a search of single states, with a budget",
            failsWith = "undecided no_time_lock")
    void aStateOfATimeLockIsMarkedHoweverLongItsLoopIs() {
        assertThat(alongAPath(COUNTER.formatted(400_000, WAY_BACK), Allowance.NO_TIME_LOCK, 1))
                .containsExactly(List.of("property no_time_lock"));
    }

    @Test
    void aStandstillThatIsTooLongToSearchIsUndecided() {
        String text = """
                module M { place k = 2000000, j  anytime transition u : k -> j  transition go : j -> when not k }
                configuration C { instance m : M }
                """;

        assertThat(alongAPath(text, Allowance.NO_STANDSTILL, 2_000))
                .containsExactly(List.of("undecided no_standstill"));
    }

    /** Returns the different marks of the first states of a model that has only one path. */
    private static List<List<String>> alongAPath(String text, Allowance failed, int states) {
        Model model = Models.parse(text);
        Interpreter interpreter = new Interpreter(model);
        StateFindings findings = new StateFindings(model, new Marks(ImmutableSetMultimap.of(0, failed), Set.of()));
        return Stream.iterate(
                        interpreter.initial(),
                        state -> interpreter.edges(state).getFirst().target())
                .limit(states)
                .map(findings::in)
                .distinct()
                .toList();
    }
}
