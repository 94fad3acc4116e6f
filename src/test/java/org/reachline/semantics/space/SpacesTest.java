package org.reachline.semantics.space;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.platform.store.Store;
import org.reachline.testing.Models;
import org.reachline.testing.RandomModels;

class SpacesTest {
    private static final String AXIS = """
            module Axis {
              input event go
              input condition clear
              place home = 1, moving
              transition start : home -> moving when clear on go
              transition arrive : moving[3, inf] -> home
            }
            """;
    private static final String DRIVER = """
            module Driver { output event o = t output condition c = p place p = 1 transition t : p -> p }
            configuration C { instance x : Axis instance d : Driver connect d.o -> x.go connect d.c -> x.clear }
            """;

    private final Map<ByteBuffer, byte[]> stored = new HashMap<>();
    private final Store store = new Store() {
        @Override
        public Optional<byte[]> get(byte[] key) {
            return Optional.ofNullable(stored.get(ByteBuffer.wrap(key)));
        }

        @Override
        public boolean put(byte[] key, byte[] value) {
            stored.put(ByteBuffer.wrap(key), value);
            return true;
        }
    };

    @Test
    void listsTheStatesUnderAnyEnvironment() {
        Spaces.Found found = find(AXIS + DRIVER).orElseThrow();
        assertThat(found.built()).isTrue();
        assertThat(found.space().size()).isEqualTo(5);
    }

    @Test
    void sharesASpaceAcrossNamesOrderAndSurroundings() {
        find(AXIS + DRIVER);
        assertThat(find("""
                module Slide {
                  input condition free
                  input event push
                  transition stop : away[3, inf] -> parked
                  transition leave : parked -> away when free on push
                  place away, parked = 1
                }
                module Boss { output event o = t or u output condition c = p >= 2 place p transition t : -> transition u : -> }
                configuration D { instance b : Boss instance x : Slide connect b.o -> x.push connect b.c -> x.free }
                """).orElseThrow().built()).isFalse();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "[3, inf] | [4, inf]",
                "[3, inf] | [3, 3]",
                "when clear | when not clear",
                "home = 1 | home = 2",
                "module Axis | firing concurrent module Axis",
                "module Axis | timing earliest module Axis"
            })
    void buildsAnotherSpaceForAnyChangeOfMeaning(String before, String after) {
        find(AXIS + DRIVER);
        assertThat(find(AXIS.replace(before, after) + DRIVER).orElseThrow().built())
                .isTrue();
    }

    @Test
    void offersNoSpaceForAModuleThatIsUnboundedAlone() {
        String unbounded = AXIS.replace("home -> moving", "-> moving") + DRIVER;
        assertThat(find(unbounded)).isEmpty();
        assertThat(find(unbounded)).isEmpty();
    }

    @Test
    void answersALowLimitAlikeWhateverIsStored() {
        find(AXIS + DRIVER);
        assertThat(new Spaces(store).find(component(AXIS + DRIVER), 4)).isEmpty();
        assertThat(new Spaces(store).find(component(AXIS + DRIVER), 5)).isPresent();
    }

    @Test
    void needsFewMovesForManyCompetingInputs() {
        String inputs = IntStream.range(0, 100)
                .mapToObj("input event e%1$d place at%1$d transition go%1$d : idle -> at%1$d on e%1$d\n"::formatted)
                .collect(Collectors.joining());
        String outputs = IntStream.range(0, 100)
                .mapToObj("output event e%1$d = t%1$d transition t%1$d : ->\n"::formatted)
                .collect(Collectors.joining());
        String wiring = IntStream.range(0, 100)
                .mapToObj("connect d.e%1$d -> x.e%1$d\n"::formatted)
                .collect(Collectors.joining());
        Space space = find("module Robot { place idle = 1 " + inputs + "} module Driver {" + outputs
                        + "} configuration C { instance x : Robot instance d : Driver " + wiring + "}")
                .orElseThrow()
                .space();
        assertThat(space.size()).isEqualTo(101);
        assertThat(space.moves().getFirst()).hasSize(2 * 102);
    }

    @Test
    void readsBackWhatItStored() {
        for (long seed = 0; seed < 30; seed++) {
            Model model = RandomModels.model(seed);
            Configuration configuration = model.configurations().getFirst();
            Component component =
                    Component.of(configuration, configuration.instances().subList(0, 1), model.rules());
            Optional<Space> built = new Spaces(store).find(component, 1_000).map(Spaces.Found::space);
            assertThat(new Spaces(store).find(component, 1_000).map(Spaces.Found::space))
                    .usingRecursiveComparison()
                    .isEqualTo(built);
        }
    }

    private Optional<Spaces.Found> find(String text) {
        return new Spaces(store).find(component(text), 1_000);
    }

    private static Component component(String text) {
        Model model = Models.parse(text);
        Configuration configuration = model.configurations().getFirst();
        return Component.of(
                configuration,
                configuration.instances().stream()
                        .filter(instance -> instance.path().equals("x"))
                        .toList(),
                model.rules());
    }
}
