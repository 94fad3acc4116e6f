package org.reachline.cli.checking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.Undecided;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.states.part.GraphManifest;
import org.reachline.testing.Models;
import picocli.CommandLine;

class GraphLoaderTest {
    private static final String ORDER = """
            module Order { place todo = %d, done  transition make : todo -> done }
            configuration A { instance order : Order }
            """;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {7, 9})
    void aGraphWithOtherStatesThanItsCheckReportedIsRefused(int reported) throws IOException {
        Result.Complete other;
        try (LocalChecker checker = new LocalChecker(folder.resolve("other"), 1, 1 << 27)) {
            other = (Result.Complete) checker.check(
                            "other",
                            () -> ModelReader.parse(Models.sources(ORDER.formatted(reported - 1))),
                            CheckOptions.DEFAULT)
                    .result()
                    .join();
        }
        Sources eightStates = Models.sources(ORDER.formatted(7));
        Venue venue = CommandLine.populateCommand(new Venue(), "--data=" + folder, "--threads=1", "--memory=128m");

        try (GraphVenue graphs = new GraphVenue(venue, false)) {
            GraphLoader loader = new GraphLoader(
                    graphs, CheckOptions.DEFAULT, ticket -> ticket.result().join());

            assertThatThrownBy(
                            () -> loader.withGraph(eightStates, ModelReader.read(eightStates), other, graph -> graph))
                    .hasMessage("the graph has 8 states, but its check reported " + reported);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "property slow : order.todo leads to order.done  fair order.make"})
    void aModelIsExploredForItsGraphByAJobThatIsNoCheck(String properties) throws IOException {
        Sources sources = Models.sources(ORDER.formatted(7) + properties);
        Venue venue = CommandLine.populateCommand(new Venue(), "--data=" + folder, "--threads=1", "--memory=128m");
        List<Result.Complete> results = new ArrayList<>();
        Function<Ticket, Result> await = ticket -> {
            results.add((Result.Complete) ticket.result().join());
            return results.getLast();
        };

        try (GraphVenue graphs = new GraphVenue(venue, false)) {
            try (Checks checks = graphs.open(CheckOptions.DEFAULT)) {
                var _ = await.apply(checks.start("model", () -> sources));
            }
            long states = new GraphLoader(graphs, CheckOptions.DEFAULT, await)
                    .withGraph(sources, ModelReader.read(sources), results.getFirst(), GraphManifest::states);

            assertThat(states).isEqualTo(8);
            assertThat(results.getLast().properties())
                    .extracting(PropertyResult::name)
                    .doesNotContain("slow", "fair_path_exists");
            assertThat(results.getLast().undecidedNames()).contains(Undecided.OF_QUERY);
        }
    }
}
