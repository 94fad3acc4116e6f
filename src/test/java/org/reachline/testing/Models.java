package org.reachline.testing;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;

/** Reads models that a test gives as text. */
public final class Models {
    /** Is unbounded, with no proof of it: two buffers trade a batch that grows by one each round. */
    public static final String GROWS_BEHIND_TESTS_FOR_ZERO = """
            module Batch {
              place a = 1, b, fill = 1, drain
              transition move : a[1,inf] -> b when fill
              transition flip : fill[1,inf] -> drain + b when not a
              transition back : b[1,inf] -> a when drain
              transition flop : drain[1,inf] -> fill when not b
            }
            configuration C { instance m : Batch }
            """;

    /** Has 8 states and 9 edges, and a deadlock in {@code Slow}. */
    public static final String PUSHER = """
            module Cylinder(travel) {
              input event extend, retract
              output event arrived = arrive
              output condition home = retracted
              place retracted = 1, moving, extended
              transition start  : retracted -> moving on extend
              transition arrive : moving[travel, inf] -> extended
              transition back   : extended -> retracted on retract
            }
            module Pusher {
              input event arrived
              input condition home
              output event push = go
              output event pull = release
              place idle = 1, waiting, holding, worn
              transition go      : idle -> waiting when home
              transition reached : waiting -> holding on arrived
              transition release : holding[2, inf] -> idle
              transition wear    : holding[2, inf] -> worn
            }
            configuration Fast {
              instance ctl : Pusher
              instance cyl : Cylinder(3)
              connect ctl.push -> cyl.extend
              connect ctl.pull -> cyl.retract
              connect cyl.arrived -> ctl.arrived
              connect cyl.home -> ctl.home
              invariant held_out : not ctl.holding or cyl.extended
            }
            configuration Slow extends Fast {
              instance cyl : Cylinder(5)
            }
            initial Fast
            switch derate : Fast -> Slow when ctl.worn
            """;

    /** Has thousands of markings and of sets. */
    public static final String PALLET_LOOP = """
            module Station(free, loaded, lo, hi) {
              input condition ahead
              input event in_good, in_bad
              output event out_good = send_good
              output event out_bad = send_bad
              output condition clear = vacant
              place vacant = free, working, leaving = loaded, good = loaded, bad
              transition get_good : vacant -> working + good on in_good
              transition get_bad : vacant -> working + bad on in_bad
              transition finish : working[lo, hi] -> leaving
              transition spoil : working[hi, hi] + good -> leaving + bad
              transition mend : working[lo, lo] + bad -> leaving + good
              transition send_good : leaving + good -> vacant when ahead
              transition send_bad : leaving + bad -> vacant when ahead }
            configuration Loop {
              instance s0 : Station(0, 1, 3, 7) instance s1 : Station(0, 1, 4, 6) instance s2 : Station(0, 1, 2, 8)
              instance s3 : Station(1, 0, 5, 7) instance s4 : Station(0, 1, 3, 6) instance s5 : Station(1, 0, 4, 9)
              instance s6 : Station(1, 0, 2, 5)
              %s }""".formatted(wires(7));

    private Models() {}

    /**
     * Returns three counters from 0 to 7, whose steps swap and undo each other. Each of 27
     * invariants fails in just one marking. Idle places make it too large for the plain encoding, whose states have no hints.
     */
    public static Model markedCounters() {
        String idle = IntStream.range(0, 300).mapToObj(index -> "idle" + index).collect(Collectors.joining(", "));
        String marks = IntStream.range(0, 27)
                .mapToObj(mark -> "invariant mark%d : a.done != %d or b.done != %d or c.done != %d"
                        .formatted(mark, mark % 3 * 2, mark / 3 % 3 * 2, mark / 9 * 2))
                .collect(Collectors.joining("\n"));
        return parse("""
                module Counter { place left = 7, done  transition count : left -> done  transition undo : done -> left }
                module Idle { place %s }
                configuration Grid { instance a : Counter  instance b : Counter  instance c : Counter  instance rest : Idle
                %s }
                """.formatted(idle, marks));
    }

    public static Model parse(String text) {
        return ModelReader.read(sources(text));
    }

    /** Returns a model of one file, named {@code main.tnces}. */
    public static Sources sources(String text) {
        return sources(text.getBytes(StandardCharsets.UTF_8));
    }

    public static Sources sources(byte[] bytes) {
        return new Sources("main.tnces", Map.of("main.tnces", bytes));
    }

    private static String wires(int stations) {
        StringBuilder wires = new StringBuilder();
        for (int station = 0; station < stations; station++) {
            wires.append(
                    "connect s%1$d.out_good -> s%2$d.in_good connect s%1$d.out_bad -> s%2$d.in_bad connect s%2$d.clear -> s%1$d.ahead\n"
                            .formatted(station, (station + 1) % stations));
        }
        return wires.toString();
    }
}
