package org.reachline.check.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.DenseModels;
import org.reachline.testing.ExtremeModels;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;

class GraphExportTest {
    private static final Model PUSHER = Models.parse(Models.PUSHER);
    private static final Pattern EDGE = Pattern.compile("\\((\\d+), \"wait (\\d+), (fire|switch) (.*)\", (\\d+)\\)");

    @Test
    void randomModelsHaveThePlainCountsOnAnyNumberOfThreads() throws IOException {
        for (int seed = 0; seed < 30; seed++) {
            Model model = RandomModels.model(seed);
            List<Share> shares = PlainExplorer.explore(Task.of(model)).shares();
            long states = shares.stream()
                    .mapToLong(share -> share.states().longValue())
                    .sum();
            long edges = shares.stream()
                    .mapToLong(share -> share.edges().longValue())
                    .sum();

            String graph = export(model, 1, states, BigInteger.valueOf(edges));

            assertThat(graph)
                    .as("seed %s", seed)
                    .startsWith("des (0, " + edges + ", " + states + ")\n")
                    .isEqualTo(export(model, 3, states, null));
            assertThat(graph.lines().distinct()).hasSize((int) edges + 1);
        }
    }

    @Test
    void everyEdgeIsOneOfThePlainInterpreters() throws IOException {
        for (int seed = 30; seed < 260; seed++) {
            Model model = seed < 60 ? RandomModels.model(seed) : wholeLanguage(seed);
            List<Share> shares = PlainExplorer.explore(Task.of(model)).shares();
            long states = shares.stream()
                    .mapToLong(share -> share.states().longValue())
                    .sum();
            BigInteger edges = shares.stream().map(Share::edges).reduce(BigInteger.ZERO, BigInteger::add);
            Interpreter interpreter = new Interpreter(model);
            Map<String, State> numbered = new HashMap<>(Map.of("0", interpreter.initial()));
            Matcher line = EDGE.matcher(export(model, 2, states, edges));
            while (line.find()) {
                State source = numbered.get(line.group(1));
                long delay = Long.parseLong(line.group(2));
                List<String> names = List.of(line.group(4).split(" ", -1));
                Move move = line.group(3).equals("fire")
                        ? new Move.Fire(
                                delay,
                                indexes(
                                        names,
                                        model.configurations()
                                                .get(source.configuration())
                                                .transitions(),
                                        Transition::name))
                        : new Move.Reconfigure(
                                delay,
                                indexes(names, model.switches(), Switch::name).getFirst());
                State target = interpreter.follow(source, move).orElseThrow();
                assertThat(numbered.computeIfAbsent(line.group(5), _ -> target)).isEqualTo(target);
            }
            assertThat(Set.copyOf(numbered.values())).hasSize((int) states);
        }
    }

    @Test
    void theEdgesOfOneStateAreWrittenBeforeAllAreFound() {
        Model model = Models.parse(ExtremeModels.oven(2_000_000_000, 0));
        OutputStream full = new OutputStream() {
            @Override
            public void write(int value) throws IOException {
                throw new IOException("the disk is full");
            }
        };

        assertThatThrownBy(() -> new GraphExport(model, Marks.NONE, 2, new MemoryPool(1 << 26), _ -> {})
                        .write(BigInteger.valueOf(3), BigInteger.valueOf(2_000_000_004), GraphExport.Format.AUT, full))
                .hasMessage("the disk is full");
    }

    @Test
    void aStateWithMoreEdgesThanABlockHasThemAllInOrder() throws IOException {
        List<String> lines = export(Models.parse(ExtremeModels.oven(150_000, 0)), 2, 3, null)
                .lines()
                .toList();

        assertThat(lines)
                .hasSize(150_005)
                .startsWith("des (0, 150004, 3)", "(0, \"wait 1, fire oven.start\", 1)")
                .endsWith("(2, \"wait 1, fire oven.clear\", 0)");
        assertThat(lines.subList(2, 150_002))
                .isEqualTo(IntStream.range(0, 150_000)
                        .mapToObj("(1, \"wait %d, fire oven.abort\", 2)"::formatted)
                        .toList());
    }

    @Test
    void statesSpanPagesAndHoldLargeNumbers() throws IOException {
        Model model = Models.parse("""
                module Heap { place full = 2147483647, left = 70000  transition take : left[2000000000, inf] + full -> }
                configuration Only { instance heap : Heap }
                """);

        assertThat(export(model, 2, 70_001, null)).endsWith("(69999, \"wait 2000000000, fire heap.take\", 70000)\n");
    }

    @ParameterizedTest
    @CsvSource({"7, 9", "9, 9", "8, 10"})
    void countsThatDifferFromTheChecksFailTheExport(long states, BigInteger edges) {
        assertThatThrownBy(() -> export(PUSHER, 1, states, edges)).hasMessageContaining("its check reported");
    }

    @Test
    void aGraphPastTheLimitsIsRefusedBeforeAnyWork() {
        assertThatThrownBy(() -> export(PUSHER, 1, 2_000_000_000L, null))
                .isInstanceOf(NoVerdictException.class)
                .hasMessageContaining("at most");
        assertThatThrownBy(() -> export(PUSHER, 1, 500_000_000L, null))
                .isInstanceOf(NoVerdictException.class)
                .hasMessageContaining("out of memory");
    }

    private static Model wholeLanguage(long seed) {
        return LongStream.iterate(100 * seed, next -> next + 1)
                .mapToObj(next ->
                        Models.parse(DenseModels.sampleOfWholeLanguage(next).text()))
                .filter(model -> PlainExplorer.tryExplore(Task.of(model), DenseModels.STATE_LIMIT)
                        .isPresent())
                .findFirst()
                .orElseThrow();
    }

    private static <T> List<Integer> indexes(List<String> names, List<T> items, Function<T, String> name) {
        List<String> all = items.stream().map(name).toList();
        return names.stream().map(all::indexOf).sorted().toList();
    }

    private static String export(Model model, int threads, long states, BigInteger edges) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        new GraphExport(model, Marks.NONE, threads, new MemoryPool(1 << 26), _ -> {})
                .write(BigInteger.valueOf(states), edges, GraphExport.Format.AUT, output);
        return output.toString(UTF_8);
    }
}
