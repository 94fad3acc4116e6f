package org.reachline.testing;

import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Valid models of a few states, each of which is extreme in one way. */
public final class ExtremeModels {
    private ExtremeModels() {}

    /** A shift that may be broken off at each of its moments, beside idle valves. */
    public static String oven(long shift, int valves) {
        return """
                module Oven { place idle = 1, working, done
                  transition start : idle[1, inf] -> working
                  transition finish : working[%d, inf] -> done
                  anytime transition abort : working -> done
                  transition clear : done[1, inf] -> idle }
                module Valve { input event go  place shut = 1, open  transition lift : shut -> open on go }
                configuration C { instance oven : Oven  %s }
                """.formatted(shift, repeat(valves, "instance v# : Valve"));
    }

    /** Each scan is a step for every mix of the sensors' readings. The gate jams, and the door is not wired. */
    public static String sensors(int count) {
        return """
                module Scan { output event tick = t  place a = 1  transition t : a[1, inf] -> a }
                module Sensor { input event scan  place ok = 1
                  transition good : ok -> ok on scan  transition bad : ok -> ok on scan }
                module Gate { place open = 1, stuck  transition jam : open[3, inf] -> stuck }
                module Door { input event go  place shut = 1, open  transition lift : shut -> open on go }
                configuration C { instance gate : Gate  instance door : Door  instance plc : Scan  %s }
                """.formatted(repeat(count, "instance s# : Sensor  connect plc.tick -> s#.scan"));
    }

    /** One event drives valves with timed arcs, all in step. */
    public static String timedBroadcast(int valves) {
        return """
                module Scan { output event o = t  place a = 1  transition t : a[2, 4] -> a }
                module Valve { input event i  place a = 1, b
                  transition t : a[1, inf] -> b on i  transition u : b[3, inf] -> a on i }
                configuration C { instance s : Scan  %s }
                """.formatted(repeat(valves, "instance v# : Valve  connect s.o -> v#.i"));
    }

    /** One step breaks the invariant of every valve. */
    public static String emergencyStop(int valves) {
        return """
                module Stop { output event hit = press  place run = 1, stopped
                  transition press : run[1, inf] -> stopped  transition free : stopped[1, inf] -> run }
                module Valve { input event go  place shut = 1, open  transition lift : shut -> open on go
                  invariant closed : shut }
                configuration C { instance s : Stop  %s }
                """.formatted(repeat(valves, "instance v# : Valve  connect s.hit -> v#.go"));
    }

    /** Its property is false once a token is in {@code m.b}. */
    public static String deepFormula(int parentheses) {
        return """
                module M { place a = 1, b, c
                  transition t1 : a[1, 3] -> b  transition t2 : b[5, inf] -> c  transition t3 : c[1, inf] -> a }
                configuration C { instance m : M }
                property deep : AG %sm.a%s
                """.formatted("(".repeat(parentheses), " and m.c or m.b implies m.a)".repeat(parentheses));
    }

    /** No station is wired to the belt, so the property of each fails. */
    public static String stoppedStations(int count) {
        return """
                module Belt { place a = 1  transition step : a[1, 9] -> a }
                module Station { input event go  place idle = 1  transition work : idle -> idle on go }
                configuration C { instance belt : Belt  %s }
                %s
                """.formatted(repeat(count, "instance s# : Station"), repeat(count, "property works# : live s#"));
    }

    /** One step fires all the transitions, each of which drives the next. The invariant is violated. */
    public static String chain(int length) {
        return """
                module M { place a = 1, never  transition t0 : a[1, inf] -> a  %s }
                configuration C { instance m : M  invariant i : m.never }
                """.formatted(IntStream.range(0, length)
                .mapToObj(
                        link -> "place p%1$d = 1  transition t%2$d : p%1$d -> p%1$d on t%1$d".formatted(link, link + 1))
                .collect(Collectors.joining("\n")));
    }

    /** Each configuration switches to the next, and keeps its state. */
    public static String configurations(int switches) {
        return """
                module M { place a = 1, b  transition t : a[1, inf] -> b  transition u : b[1, inf] -> a }
                initial C0  %s  %s
                """.formatted(
                        repeat(switches + 1, "configuration C# { instance m : M }"),
                        IntStream.range(0, switches)
                                .mapToObj(from -> "switch s%1$d : C%1$d -> C%2$d keep all".formatted(from, from + 1))
                                .collect(Collectors.joining("\n")));
    }

    /** The line switches through configurations that hold nothing, and stays in the last. */
    public static String emptyConfigurations(int switches) {
        return """
                module M { place a = 1, b  transition t : a[1, inf] -> b }
                initial First  configuration First { instance m : M }  switch leave : First -> C0 when m.b
                %s  %s
                """.formatted(
                        repeat(switches + 1, "configuration C# { }"),
                        IntStream.range(0, switches)
                                .mapToObj(from -> "switch s%1$d : C%1$d -> C%2$d".formatted(from, from + 1))
                                .collect(Collectors.joining("\n")));
    }

    /** A belt runs empty beside a rack of marked places that nothing touches. */
    public static String idlePlaces(int shelves, int steps) {
        return """
                module Belt { place left = %d  transition step : left[1, inf] -> }
                module Shelf { %s }
                configuration C { instance belt : Belt  %s }
                """.formatted(steps, repeat(100, "place p# = 1"), repeat(shelves, "instance s# : Shelf"));
    }

    /** Repeats a line, with each number from 0 in place of its {@code #}. */
    public static String repeat(int count, String line) {
        return IntStream.range(0, count)
                .mapToObj(number -> line.replace("#", String.valueOf(number)))
                .collect(Collectors.joining("\n"));
    }
}
