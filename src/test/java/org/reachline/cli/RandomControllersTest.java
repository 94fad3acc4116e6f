package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.common.math.Quantiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.State;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.language.iec.network.Block;
import org.reachline.model.language.iec.network.Controller;
import org.reachline.model.language.iec.network.Event;
import org.reachline.model.language.iec.run.Reaction;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.CellStore;
import org.reachline.model.language.iec.st.RuntimeFault;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;

/** Holds the net, with its cases, dropped variables and forced transitions, to a plain run of the blocks on whole states. */
class RandomControllersTest {
    private static final List<String> VARIABLES = List.of("IN", "OUT", "V");
    private static final int BLOCKS = 2;

    @TempDir
    Path folder;

    enum Driver {
        EVENTS,
        TIMERS,
        RESTARTS
    }

    @ParameterizedTest
    @EnumSource
    void theNetReachesJustTheValuesThatTheBlocksDo(Driver driver) throws IOException {
        List<Integer> sizes = new ArrayList<>();
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed);
            BlockXml network = switch (driver) {
                case EVENTS -> withoutTimers(blocks(random), random);
                case TIMERS -> withTimers(blocks(random), random);
                case RESTARTS -> withRestarts(blocks(random), random);
            };
            Path top = network.write(folder, "fbt");
            List<String> options = driver == Driver.EVENTS ? List.of("range X=0..1") : List.of();
            Controller controller = new BlockFolder(folder).controller(top, options);
            List<Cell> watched = controller.blocks().stream()
                    .filter(block -> block.ecc != null)
                    .flatMap(block -> block.variables.values().stream())
                    .map(variable -> variable.cells().getFirst())
                    .filter(cell -> driver == Driver.RESTARTS || random.nextBoolean() || cell.name.equals("b1.OUT"))
                    .toList();

            Set<List<Long>> expected = viewsOfRuns(controller, watched);

            assertThat(viewsOfNet(top, options, watched)).as("seed %s", seed).isEqualTo(expected);
            sizes.add(expected.size());
        }
        assertThat(Collections.max(sizes)).as("the largest sample").isGreaterThan(driver == Driver.RESTARTS ? 6 : 20);
        assertThat(Quantiles.median().compute(sizes))
                .as("the median sample")
                .isGreaterThan(driver == Driver.RESTARTS ? 2 : 5);
    }

    /** Events only go from a block to a later one, and every cycle of an ECC needs an event, so each reaction ends. */
    private BlockXml blocks(Random random) throws IOException {
        BlockXml top = new BlockXml("Top");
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
        return top;
    }

    private static BlockXml withoutTimers(BlockXml top, Random random) {
        return top.in("GO X", "POKE")
                .vars("Input", "X INT")
                .wire("Event", "GO b0.A", "POKE b0.B")
                .wire("Event", "b0.O b1.A", pick(random, List.of("b0.P b1.B", "POKE b1.B", "b0.P b1.A")))
                .wire("Data", pick(random, List.of("X b0.IN", "b1.OUT b0.IN")), "b0.OUT b1.IN");
    }

    /** Two cycles and a delay are often due together. In a third of the controllers, the blocks share only their start. */
    private static BlockXml withTimers(BlockXml top, Random random) {
        top.in("INIT")
                .block("one", "E_CYCLE", "DT=T#%sms".formatted(1 + random.nextInt(3)))
                .block("two", "E_CYCLE", "DT=T#%sms".formatted(2 + random.nextInt(3)))
                .block(
                        "wait",
                        pick(random, List.of("E_DELAY", "E_RDELAY")),
                        "DT=T#%sms".formatted(1 + random.nextInt(4)))
                .wire("Event", "INIT one.START", "INIT two.START", "INIT b1.A", "one.EO b0.A", "two.EO b1.A")
                .wire("Event", "b0.O wait.START", "b0.P wait.STOP", "wait.EO b0.B");
        if (random.nextBoolean()) {
            top.in("POKE").wire("Event", pick(random, List.of("POKE b1.B", "POKE two.STOP")));
        }
        return random.nextInt(3) == 0
                ? top
                : top.wire("Event", pick(random, List.of("wait.EO b1.B", "b0.P b1.B")))
                        .wire("Data", "b0.OUT b1.IN", "b1.OUT b0.IN");
    }

    /** Five blocks start themselves, and reach the others at once or one round later. */
    private static BlockXml withRestarts(BlockXml top, Random random) {
        for (int number = 0; number < 5; number++) {
            top.block("r" + number, "E_RESTART");
            String source = "r" + number + ".COLD";
            if (random.nextInt(3) == 0) {
                top.block("s" + number, "E_SPLIT_2").wire("Event", source + " s" + number + ".EI");
                source = "s" + number + ".EO1";
            }
            top.wire("Event", source + " " + pick(random, List.of("b0.A", "b0.A", "b0.B", "b1.A", "b1.A", "b1.B")));
        }
        return top.wire("Event", pick(random, List.of("b0.O b1.A", "b0.P b1.B")))
                .wire("Data", "b0.OUT b1.IN", "b1.OUT b0.IN");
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

    /** The cells that differ from their initial values, and the milliseconds that each running clock has left. */
    private record Moment(Map<Cell, StValue> cells, Map<Cell, Long> left) {}

    private static Set<List<Long>> viewsOfRuns(Controller controller, List<Cell> watched) {
        Moment unstarted = new Moment(Map.of(), Map.of());
        List<Moment> started = Collections2.permutations(controller.boundary().atStart).stream()
                .map(order -> after(controller, unstarted, StValue.ZERO, run -> order.forEach(run::receive)))
                .toList();
        Iterable<Moment> moments = Traverser.<Moment>forGraph(moment -> successors(controller, moment))
                .breadthFirst(started);
        return Stream.concat(Stream.of(unstarted), Streams.stream(moments))
                .map(moment -> watched.stream()
                        .map(cell -> ((StValue.Known) moment.cells().getOrDefault(cell, cell.initial)).number())
                        .toList())
                .collect(Collectors.toSet());
    }

    /** Any event may come, and any timers that are due may be queued in any order. A millisecond passes only if none is due. */
    private static List<Moment> successors(Controller controller, Moment moment) {
        List<Moment> next = new ArrayList<>();
        for (Event event : controller.boundary().eventsIn.keySet()) {
            next.add(after(controller, moment, StValue.ZERO, run -> run.receive(event)));
            next.add(after(controller, moment, StValue.ONE, run -> run.receive(event)));
        }
        Set<Cell> due = Maps.filterValues(moment.left(), left -> left == 0).keySet();
        if (due.isEmpty()) {
            next.add(new Moment(moment.cells(), Map.copyOf(Maps.transformValues(moment.left(), left -> left - 1))));
        }
        for (Set<Cell> some : Sets.powerSet(due)) {
            for (List<Cell> order : Collections2.permutations(some)) {
                next.add(after(
                        controller,
                        moment,
                        StValue.ZERO,
                        run -> order.forEach(clock -> run.expire(timerOf(clock, controller), clock))));
            }
        }
        return next;
    }

    private static Block timerOf(Cell clock, Controller controller) {
        return controller.blocks().stream()
                .filter(block -> block.timer != null && block.timer.clocks().contains(clock))
                .findFirst()
                .orElseThrow();
    }

    /** The controller stops at a fault, so that reaches nothing new. */
    private static Moment after(Controller controller, Moment moment, StValue input, Consumer<Reaction> cause) {
        CellStore store =
                new CellStore(cell -> cell.isChosen() ? input : moment.cells().getOrDefault(cell, cell.initial));
        Reaction reaction = new Reaction(store, controller.boundary(), _ -> {});
        cause.accept(reaction);
        try {
            reaction.finish();
        } catch (RuntimeFault _) {
            return moment;
        }
        Map<Cell, StValue> cells = new HashMap<>(moment.cells());
        store.writes.forEach((cell, value) -> cells.put(cell, store.look(value)));
        cells.entrySet().removeIf(entry -> entry.getValue().equals(entry.getKey().initial));
        Map<Cell, Long> left = new HashMap<>(moment.left());
        store.writes.forEach((cell, value) -> {
            if (cell.kind == Cell.Kind.TIMER && value instanceof StValue.Known(long millis)) {
                left.compute(cell, (_, _) -> millis == 0 ? null : millis);
            }
        });
        return new Moment(cells, left);
    }

    private static Set<List<Long>> viewsOfNet(Path top, List<String> options, List<Cell> watched) {
        List<String> names = watched.stream().map(cell -> "Top." + cell.name).toList();
        Model model =
                ModelReader.read(Sources.collect(top).withBlockOptions(options).withQuery(String.join(" or ", names)));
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
}
