package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Resources;
import org.reachline.model.language.ModelReader;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.proof.line.Lemmas;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;

/** Common kinds of lines, too long to search. Their paths are proved in any order of the declarations, and however the modules are grouped. */
class BottomShapesTest {
    private static final String MODULES = """
            import standard
            constant TIME = 900
            module Feed { input condition room, run  output event sent = send  place empty = 1, full
              transition make : empty[400, inf] -> full when run  transition send : full -> empty when room }
            module Drain { input required event put  output condition room = empty  output event sent = leave  place empty = 1, full
              transition take : empty -> full on put  transition leave : full[300, 500] -> empty }
            module Steps { input required event put  input condition room, out, home  output event sent = send
              output condition free = idle  output condition run = working  place idle = 1, working, parking, done
              transition start : idle -> working on put  transition work : working[TIME, inf] -> parking when out
              transition park : parking -> done when home  transition send : done -> idle when room }
            module Station { input event put  input condition room  output event sent = steps.sent  output condition free = steps.free
              instance steps : Steps  instance tool : Cylinder(200, 260)  connect put -> steps.put  connect room -> steps.room
              connect steps.run -> tool.run  connect tool.at_end -> steps.out  connect tool.at_home -> steps.home }
            module Desk { output condition run = running  place running = 1, stopped
              anytime transition stop : running -> stopped  anytime transition start : stopped -> running }
            module User { input condition granted  output condition wants = asking or using  place away = 1, asking, using
              transition ask : away[500, 800] -> asking  transition begin : asking -> using when granted  transition end : using[TIME, TIME + 50] -> away }
            module Arbiter(users) { input condition wants[1..users]  place free = 1
              for u in 1..users { output condition granted[u] = held[u]  place held[u]
                transition grant[u] : free[10, inf] -> held[u] when wants[u]  transition release[u] : held[u] -> free when not wants[u] } }
            module Rotor(users) { input condition wants[1..users]  place free = 1, turn[1] = 1, turn[2..users]
              for u in 1..users { output condition granted[u] = held[u]  place held[u]
                transition grant[u] : free + turn[u] -> held[u] + turn[u mod users + 1] when wants[u]
                transition skip[u] : turn[u][1, inf] -> turn[u mod users + 1] when free and not wants[u]
                transition release[u] : held[u] -> free when not wants[u] } }
            module Pallets(count) { input required event out, back  output condition run = stock  place stock = count, away
              transition issue : stock -> away on out  transition collect : away -> stock on back }
            module Pusher { input required event put  input condition room  output condition free = idle  output condition run = pushing
              place idle = 1, ready, pushing, resting  transition start : idle -> ready on put  transition push : ready -> pushing when room
              transition stop : pushing[TIME, inf] -> resting  transition rest : resting[TIME, inf] -> idle }
            module Ejector { input event put  input condition room  output event sent = tool.reached  output condition free = steps.free
              instance steps : Pusher  instance tool : Cylinder(200, 260)  connect put -> steps.put  connect room -> steps.room
              connect steps.run -> tool.run }
            """;

    /** Has the lines of one configuration. */
    record Shape(String name, List<String> lines) {
        String text() {
            return MODULES + "configuration Line {\n" + String.join("\n", lines) + "\n}\n";
        }

        @Override
        public String toString() {
            return name;
        }
    }

    /** @param grouped whether each station is one composite instance, or two basic ones */
    private static List<String> chain(int length, String module, boolean grouped) {
        List<String> lines = new ArrayList<>(List.of(
                "instance feed : Feed",
                "instance drain : Drain",
                "connect s1.free -> feed.room",
                "connect feed.sent -> s1.put",
                "connect drain.room -> s" + length + ".room",
                "connect s" + length + ".sent -> drain.put",
                "property first : live feed.send",
                "property last : live drain.leave"));
        for (int station = 1; station <= length; station++) {
            String own = grouped
                    ? "instance s%1$d : " + module
                    : "instance s%1$d : Steps;instance t%1$d : Cylinder(200, 260);connect s%1$d.run -> t%1$d.run;"
                            + "connect t%1$d.at_end -> s%1$d.out;connect t%1$d.at_home -> s%1$d.home";
            String links = station == 1 ? "" : ";connect s%2$d.sent -> s%1$d.put;connect s%1$d.free -> s%2$d.room";
            Collections.addAll(
                    lines, (own + links).formatted(station, station - 1).split(";", -1));
        }
        return lines;
    }

    private static List<String> with(List<String> lines, String... more) {
        return Stream.concat(lines.stream(), Stream.of(more)).toList();
    }

    private static List<String> byDesk(List<String> lines) {
        return with(lines, "instance desk : Desk", "connect desk.run -> feed.run");
    }

    private static List<String> users(String arbiter) {
        List<String> lines = new ArrayList<>(List.of("instance lock : " + arbiter + "(14)"));
        for (int user = 1; user <= 14; user++) {
            Collections.addAll(
                    lines,
                    ("instance u%1$d : User;connect u%1$d.wants -> lock.wants[%1$d];"
                                    + "connect lock.granted[%1$d] -> u%1$d.granted;property served%1$d : live u%1$d.end")
                            .formatted(user)
                            .split(";", -1));
        }
        return lines;
    }

    static Stream<Shape> shapes() {
        String empty =
                "property home : AG EF (desk.stopped and feed.empty and drain.empty and s1.free and s10.free and s20.free)";
        return Stream.of(
                new Shape("a chain of composite stations", with(byDesk(chain(20, "Station", true)), empty)),
                new Shape("the same chain of basic modules", with(byDesk(chain(20, "", false)), empty)),
                new Shape("users of one arbiter", users("Arbiter")),
                new Shape("users who are served in turn", users("Rotor")),
                new Shape(
                        "a loop of pallets",
                        with(
                                chain(20, "Station", true),
                                "instance pallets : Pallets(12)",
                                "connect feed.sent -> pallets.out",
                                "connect drain.sent -> pallets.back",
                                "connect pallets.run -> feed.run")),
                new Shape("strokes that only a timer ends", byDesk(chain(12, "Ejector", true))));
    }

    @ParameterizedTest
    @MethodSource("shapes")
    void allPathsAreProvedInAnyOrder(Shape shape) {
        List<String> lines = new ArrayList<>(shape.lines);
        for (int order = 0; order < 3; order++) {
            assertThat(openPaths(new Shape(shape.name, lines).text(), Resources.of(1, 1 << 28)))
                    .as("%s", lines)
                    .isEmpty();
            Collections.shuffle(lines, new Random(order));
        }
    }

    @Test
    void aRevisionWithOtherTimesNeedsNoSolver() {
        String line = new Shape("", byDesk(chain(20, "Station", true))).text();
        Store store = new MemoryStore();
        String slower = line.replace("TIME = 900", "TIME = 1750");

        assertThat(openPaths(slower, withoutRoom(store))).isNotEmpty();
        assertThat(openPaths(line, new Resources(() -> 1, new MemoryAccount(new MemoryPool(1 << 28)), store)))
                .isEmpty();
        assertThat(openPaths(slower, withoutRoom(store))).isEmpty();
    }

    private static Resources withoutRoom(Store store) {
        return new Resources(() -> 1, new MemoryAccount(new MemoryPool(1000)), store);
    }

    private static List<Question> openPaths(String text, Resources resources) {
        Board board = BottomComparison.prove(
                new Board(new ModelQuestions(ModelReader.parse(Models.sources(text)))),
                Lemmas.NONE,
                text.contains("s1 : Ejector"),
                resources);
        return board.open().stream()
                .filter(question -> question instanceof Question.PropertyHolds
                        || question instanceof Question.NoDeadlock
                        || question instanceof Question.NoStandstill)
                .toList();
    }
}
