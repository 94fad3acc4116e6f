package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSet;
import com.google.common.graph.Traverser;
import com.google.common.math.Quantiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.State;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.language.iec.files.BlockOptions;
import org.reachline.model.language.iec.files.TypeFiles;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.network.Controller;
import org.reachline.model.language.iec.network.Event;
import org.reachline.model.language.iec.run.Reaction;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.CellStore;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;

/** Holds the net, with its cases, dropped variables and forced transitions, to a plain run of the blocks on whole states. */
class RandomControllersTest implements TypeFiles {
    private static final List<String> VARIABLES = List.of("IN", "OUT", "V");
    private static final int BLOCKS = 2;

    @TempDir
    Path folder;

    @Test
    void theNetReachesJustTheValuesThatTheBlocksDo() throws IOException {
        List<Integer> sizes = new ArrayList<>();
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed);
            Path top = write(random);
            Controller controller = Controller.of(read(top), this, BlockOptions.NONE);
            List<Cell> watched = controller.blocks().stream()
                    .skip(1)
                    .flatMap(block -> block.variables.values().stream())
                    .map(variable -> variable.cells().getFirst())
                    .filter(cell -> random.nextBoolean() || cell.name.equals("b1.OUT"))
                    .toList();

            Set<List<Long>> expected = viewsOfRuns(controller, watched);

            assertThat(viewsOfNet(top, watched)).as("seed %s", seed).isEqualTo(expected);
            sizes.add(expected.size());
        }
        assertThat(Collections.max(sizes)).as("the largest sample").isGreaterThan(20);
        assertThat(Quantiles.median().compute(sizes)).as("the median sample").isGreaterThan(5);
    }

    /** Events only go from a block to a later one, and every cycle of an ECC needs an event, so each reaction ends. */
    private Path write(Random random) throws IOException {
        BlockXml top =
                new BlockXml("Top").in("GO X", "POKE").vars("Input", "X BOOL").wire("Event", "GO b0.A", "POKE b0.B");
        for (int number = 0; number < BLOCKS; number++) {
            BlockXml type = new BlockXml("T" + number)
                    .in("A IN", "B")
                    .out("O OUT", "P")
                    .vars("Input", "IN INT")
                    .vars("Output", "OUT INT " + random.nextInt(3))
                    .vars("Internal", "V INT");
            for (int state = 0; state < 3; state++) {
                type.state(
                        "S" + state,
                        assignment(random) + assignment(random) + count(random),
                        pick(random, List.of("O", "O", "P")));
                for (String event : List.of("A", "B", state < 2 ? "" : "A")) {
                    // The first two states can always be left by A, so that few blocks stop at once.
                    String guard = event.isEmpty() || ((event.equals("B") || state == 2) && random.nextBoolean())
                            ? "[%s > %s]".formatted(pick(random, VARIABLES), random.nextInt(3))
                            : "";
                    type.go("S" + state, event + guard, "S" + (event.isEmpty() ? state + 1 : random.nextInt(3)));
                }
            }
            var _ = type.write(folder, "fbt");
            top.block("b" + number, "T" + number);
        }
        return top.wire("Event", "b0.O b1.A", pick(random, List.of("b0.P b1.B", "POKE b1.B", "b0.P b1.A")))
                .wire("Data", pick(random, List.of("X b0.IN", "b1.OUT b0.IN")), "b0.OUT b1.IN")
                .write(folder, "fbt");
    }

    private static String assignment(Random random) {
        String source = pick(random, VARIABLES);
        return pick(random, VARIABLES) + " := "
                + pick(
                        random,
                        List.of(source, source, "(" + source + " + 1) MOD 4", Integer.toString(random.nextInt(4))))
                + ";";
    }

    /** With copies and constants alone, most controllers would soon come to rest on a few values. */
    private static String count(Random random) {
        return "%1$s := (%1$s + 1) MOD 4;".formatted(pick(random, List.of("OUT", "V")));
    }

    private static String pick(Random random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static Set<List<Long>> viewsOfRuns(Controller controller, List<Cell> watched) {
        Iterable<Map<Cell, StValue>> states = Traverser.<Map<Cell, StValue>>forGraph(state -> {
                    List<Map<Cell, StValue>> next = new ArrayList<>();
                    for (Event event : controller.boundary().eventsIn.keySet()) {
                        next.add(after(controller, state, event, StValue.ZERO));
                        next.add(after(controller, state, event, StValue.ONE));
                    }
                    return next;
                })
                .breadthFirst(Map.<Cell, StValue>of());
        return ImmutableSet.copyOf(states).stream()
                .map(state -> watched.stream()
                        .map(cell -> ((StValue.Known) state.getOrDefault(cell, cell.initial)).number())
                        .toList())
                .collect(Collectors.toSet());
    }

    private static Map<Cell, StValue> after(
            Controller controller, Map<Cell, StValue> state, Event event, StValue input) {
        CellStore store = new CellStore(cell -> cell.isChosen() ? input : state.getOrDefault(cell, cell.initial));
        Reaction reaction = new Reaction(store, controller.boundary(), _ -> {});
        reaction.receive(event);
        reaction.finish();
        Map<Cell, StValue> next = new HashMap<>(state);
        store.writes.forEach((cell, value) -> next.put(cell, store.look(value)));
        next.entrySet().removeIf(entry -> entry.getValue().equals(entry.getKey().initial));
        return next;
    }

    private static Set<List<Long>> viewsOfNet(Path top, List<Cell> watched) {
        List<String> names = watched.stream().map(cell -> "Top." + cell.name).toList();
        Model model = ModelReader.read(Sources.collect(top).withQuery(String.join(" or ", names)));
        List<String> places = model.configurations().getFirst().places().stream()
                .map(Place::name)
                .toList();
        int[] indexes = names.stream().mapToInt(places::indexOf).toArray();
        Interpreter net = new Interpreter(model);
        Iterable<State> states = Traverser.<State>forGraph(
                        state -> net.edges(state).stream().map(Edge::target).toList())
                .breadthFirst(net.initial());
        return ImmutableSet.copyOf(states).stream()
                .map(state -> IntStream.of(indexes)
                        .mapToObj(place -> (long) state.marking()[place])
                        .toList())
                .collect(Collectors.toSet());
    }

    private static XmlNode read(Path file) {
        try (InputStream content = Files.newInputStream(file)) {
            return XmlNode.read(file.toString(), content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Optional<XmlNode> typeOf(XmlNode user) {
        return Optional.of(read(folder.resolve(user.get("Type") + ".fbt")));
    }

    @Override
    public List<XmlNode> constantFiles() {
        return List.of();
    }
}
