package org.reachline.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

final class PeerRunsTest {
    private static final Path MODEL = Path.of("unread.pnml");

    private final StringWriter output = new StringWriter();

    /** A peer made of ordinary commands, of which one prints a number of states. */
    private record FakePeer(String name, List<String> programs, List<String> commands, Pattern result)
            implements PeerChecker {
        @Override
        public void translate(Path model, ComparedAnswer answer, Path folder) {}

        @Override
        public List<String> searches(ComparedAnswer answer) {
            return commands;
        }

        @Override
        public boolean agrees(MatchResult states, ComparedAnswer answer) {
            return new BigInteger(states.group()).equals(answer.states());
        }
    }

    @Test
    void aMissingPeerIsNamedAndGetsNoFigure() throws IOException {
        PeerRuns runs = runs("no-such-checker", 0, "echo 8");

        assertThat(runs.run(MODEL, answer(8))).isEmpty();
        assertThat(runs.compare(1)).isEmpty();
        assertThat(output.toString()).contains("Fake is missing: no no-such-checker on the PATH");
    }

    @Test
    void theFirstSearchThatSucceedsIsCompared() throws IOException {
        assertThat(runs("echo", 0, "false", "echo 8", "echo 7").run(MODEL, answer(8)))
                .contains(true);
        assertThat(runs("echo", 0, "echo 7").run(MODEL, answer(8))).contains(false);
        assertThatThrownBy(() -> runs("echo", 0, "false").run(MODEL, answer(8))).hasMessageContaining("'false' failed");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aStoppedSearchGivesOnlyABound() throws IOException {
        PeerRuns runs = runs("sleep", 1, "sleep 600");

        assertThat(runs.run(MODEL, answer(8))).isEmpty();
        assertThat(runs.compare(0.5)).contains("over 2.00 times as fast as Fake");
    }

    @Test
    void spinCountsOnlyIfItsSearchIsComplete() {
        Spin spin = new Spin(1);

        assertThat(read(spin, "errors: 0\n 1.3386532e+08 states, stored", 133_865_325))
                .contains(true);
        assertThat(read(spin, "errors: 0\n 41644800 states, stored", 41_644_801))
                .contains(false);
        assertThat(read(spin, "errors: 1\n 8 states, stored", 8)).isEmpty();
        assertThat(read(spin, "Warning: Search not completed\nerrors: 0\n 8 states, stored", 8))
                .isEmpty();
    }

    @Test
    void ltsminAgreesByItsCountsAndTcheckerByItsVerdict() {
        Ltsmin ltsmin = new Ltsmin(Ltsmin.Tool.MULTI_CORE, 1);

        assertThat(read(ltsmin, "Explored 8 states 9 transitions", 8)).contains(true);
        assertThat(read(ltsmin, "state space has 3 levels 8 states 10 transitions", 8))
                .contains(false);
        assertThat(read(ltsmin, "state space has 1e+01 states\nstate space has precisely 8 states", 8))
                .contains(true);
        assertThat(read(new Tchecker(), "REACHABLE false", 8)).contains(true);
        assertThat(read(new Tchecker(), "REACHABLE true", 8)).contains(false);
    }

    private static Optional<Boolean> read(PeerChecker peer, String printed, long states) {
        return peer.result().matcher(printed).results().findFirst().map(result -> peer.agrees(result, answer(states)));
    }

    private PeerRuns runs(String program, int limitSeconds, String... commands) {
        return new PeerRuns(
                new FakePeer("Fake", List.of(program), List.of(commands), Pattern.compile("\\d+")),
                limitSeconds,
                new PrintWriter(output));
    }

    private static ComparedAnswer answer(long states) {
        return new ComparedAnswer(BigInteger.valueOf(states), BigInteger.valueOf(9), false, List.of(), List.of());
    }
}
