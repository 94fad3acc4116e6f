package org.reachline.tools.generate.family;

import static org.reachline.tools.generate.line.ModuleText.numbered;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineBuilder;
import org.reachline.tools.generate.line.ModuleText;
import org.reachline.tools.generate.line.Operation;

/** A row of machines that break down, under one synthesised supervisor: a flat automaton of up to thousands of states. */
final class SupervisedMachines {
    private enum Status {
        IDLE,
        BUSY,
        DOWN
    }

    /** What the supervisor knows: each machine's status, and the parts in the buffer before each. */
    private record Knowledge(List<Status> statuses, List<Integer> waiting) {
        Knowledge with(int machine, Status status) {
            List<Status> changed = new ArrayList<>(statuses);
            changed.set(machine, status);
            return new Knowledge(changed, waiting);
        }

        /** The first machine has parts without end, and the last one ships them. */
        Knowledge plus(int buffer, int parts) {
            List<Integer> changed = new ArrayList<>(waiting);
            if (buffer > 0 && buffer < waiting.size()) {
                changed.set(buffer, waiting.get(buffer) + parts);
            }
            return new Knowledge(statuses, changed);
        }

        boolean mayStart(int machine, int capacity) {
            return (machine == 0 || waiting.get(machine) > 0)
                    && (machine == waiting.size() - 1 || waiting.get(machine + 1) < capacity);
        }
    }

    private record Move(String event, Knowledge target) {}

    private SupervisedMachines() {}

    /** One unit gives two machines, two give three, and the rest give four with ever larger buffers. */
    static Line design(LineBuilder line, int units, int pace) {
        int machines = Math.min(units + 1, 4);
        line.defineFrom("supervisor");
        line.define("Supervisor", supervisor(machines, units < 3 ? 2 : units - 2));
        line.add("boss", "Supervisor");
        for (int index = 0; index < machines; index++) {
            String machine = "m" + index;
            line.add(machine, "Machine", line.window(pace), line.delay(pace));
            line.connect("boss.start" + index, machine + ".start");
            for (String event : List.of("done", "broke", "fixed")) {
                line.connect(machine + "." + event, "boss." + event + index);
            }
        }
        line.require("some_machine_up", numbered("m%s.down", machines, " + ") + " < " + machines);
        return line.build(new Operation(Optional.empty(), "m0.idle", "m" + (machines - 1), "idle"));
    }

    private static ModuleText supervisor(int machines, int capacity) {
        ModuleText supervisor = new ModuleText();
        supervisor.declare("input event %s", numbered("done%1$s, broke%1$s, fixed%1$s", machines, ", "));
        List<Knowledge> states = new ArrayList<>();
        states.add(new Knowledge(Collections.nCopies(machines, Status.IDLE), Collections.nCopies(machines, 0)));
        Map<Knowledge, Integer> numbers = new HashMap<>(Map.of(states.getFirst(), 0));
        Map<String, List<String>> commands = new TreeMap<>();
        for (int source = 0; source < states.size(); source++) {
            supervisor.declare("place q%s%s", source, source == 0 ? " = 1" : "");
            for (Move move : moves(states.get(source), capacity)) {
                if (numbers.putIfAbsent(move.target(), states.size()) == null) {
                    states.add(move.target());
                }
                String name = move.event() + "_" + source;
                boolean command = move.event().startsWith("start");
                if (command) {
                    commands.computeIfAbsent(move.event(), _ -> new ArrayList<>())
                            .add(name);
                }
                supervisor.declare(
                        "transition %s : q%s -> q%s%s",
                        name, source, numbers.get(move.target()), command ? "" : " on " + move.event());
            }
        }
        commands.forEach(
                (event, drivers) -> supervisor.declare("output event %s = %s", event, String.join(" or ", drivers)));
        return supervisor;
    }

    private static List<Move> moves(Knowledge state, int capacity) {
        return IntStream.range(0, state.statuses().size())
                .boxed()
                .flatMap(machine -> switch (state.statuses().get(machine)) {
                    case IDLE ->
                        state.mayStart(machine, capacity)
                                ? Stream.of(new Move(
                                        "start" + machine,
                                        state.with(machine, Status.BUSY).plus(machine, -1)))
                                : Stream.<Move>empty();
                    case BUSY ->
                        Stream.of(
                                new Move(
                                        "done" + machine,
                                        state.with(machine, Status.IDLE).plus(machine + 1, 1)),
                                new Move("broke" + machine, state.with(machine, Status.DOWN)));
                    case DOWN -> Stream.of(new Move("fixed" + machine, state.with(machine, Status.IDLE)));
                })
                .toList();
    }
}
