package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.language.ParsedModel;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.Draft;
import org.reachline.testing.RandomModels;
import org.reachline.testing.WholeGraph;

/** Random models against their own renamings and edits. */
final class RandomRevisionsTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 40);

    private static final List<String> DEMANDS = List.of(
            "property returns : AG EF i1.p0",
            "property busy : live i1",
            "property prompt : i1.p0 leads to i1.p1 within 3",
            "allow deadlock in A",
            "deny never_fires",
            "deny unconnected_input",
            "deny switch_only");

    @TempDir
    Path folder;

    private RevisionGate gate;

    @BeforeEach
    void open() {
        gate = new RevisionGate(folder);
    }

    @AfterEach
    void close() {
        gate.close();
    }

    @Test
    void aModelWithOtherNamesAndInAnotherOrderHasNothingNew() {
        int findings = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Draft old = draft(seed);

            Result result = gate.compare(old.text(), old.restyled(seed).text());

            RevisionComparison against = result.against();
            assertThat(against.verdict(result.status()))
                    .as("seed %s: %s", seed, against)
                    .isEqualTo(RevisionComparison.Verdict.NOTHING_NEW);
            assertThat(against.newWarnings()).as("seed %s", seed).isEmpty();
            assertThat(against.fixed()).as("seed %s", seed).isEmpty();
            assertThat(against.known()).hasSize(Set.copyOf(Findings.of(result)).size());
            findings += against.known().size();
        }
        assertThat(findings).isGreaterThan(SEEDS);
    }

    /** The interpreter is the judge: the same paths must lead into a known finding as before. */
    @Test
    void noEditGetsAFindingCalledKnownWhoseConfigurationBehavesDifferently() {
        int known = 0;
        int lineChanged = 0;
        for (int seed = 0; seed < 4 * SEEDS; seed++) {
            Draft old = draft(seed / 4);
            Draft revised = old.changed(seed);

            Result result = gate.compare(old.text(), revised.text());

            Map<String, Set<String>> before = edges(old.model());
            Map<String, Set<String>> after = edges(revised.model());
            for (Finding finding : Findings.of(result)) {
                if (result.against().known().contains(finding.name())) {
                    known++;
                    assertThat(causes(finding, after))
                            .as("seed %s: %s", seed, finding.name())
                            .isEqualTo(causes(finding, before));
                }
            }
            lineChanged += result.against().lineChanged().size();
        }
        assertThat(known).isPositive();
        assertThat(lineChanged).isGreaterThan(SEEDS);
    }

    /** Returns the edges of the finding's configuration, or of all, and the states that break its invariant. */
    private static List<?> causes(Finding finding, Map<String, Set<String>> edges) {
        return finding.isOwnProperty()
                ? List.of(Maps.filterKeys(edges, name -> !name.contains(".")))
                : List.of(
                        edges.getOrDefault(String.valueOf(finding.configuration()), Set.of()),
                        edges.getOrDefault(finding.name(), Set.of()));
    }

    /** Lists each state with its edges under its configuration, and under each invariant that it breaks. */
    private static Map<String, Set<String>> edges(Model model) {
        Interpreter interpreter = new Interpreter(model);
        SetMultimap<String, String> edges = HashMultimap.create();
        for (State state : new WholeGraph(new ParsedModel(model, List.of())).states()) {
            Configuration net = model.configurations().get(state.configuration());
            String text = state + " "
                    + Lists.transform(
                            interpreter.edges(state), edge -> edge.move() instanceof Move.Fire ? edge : edge.move());
            edges.put(net.name(), text);
            interpreter
                    .violated(state)
                    .forEach(index -> edges.put(
                            net.name() + "." + net.invariants().get(index).name(), text));
        }
        return Multimaps.asMap(edges);
    }

    private static Draft draft(int seed) {
        return RandomModels.draft(seed)
                .with(IntStream.range(0, DEMANDS.size())
                        .filter(bit -> (((seed * 37) >> bit) & 1) == 1)
                        .mapToObj(DEMANDS::get)
                        .toList());
    }
}
