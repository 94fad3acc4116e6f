package org.reachline.compose;

/** Transfer lines of any length, as text. Each station may repeat its work, so the stations' phases mix freely. */
final class Lines {
    private static final String MODULES = """
            module Feeder(cycle) {
              input event taken
              output condition ready = full
              place waiting = 1, full
              transition deliver : waiting[cycle, inf] -> full
              transition miss : waiting[cycle, inf] -> waiting
              transition give : full -> waiting on taken
            }
            module Tool(cycle) {
              input event go
              output condition resting = idle
              place idle = 1, busy
              transition start : idle -> busy on go
              transition finish : busy[cycle, inf] -> idle
            }
            module Control {
              input event taken
              input condition offered, cut
              output event take = load
              output event work = load or redo
              output condition ready = done
              place empty = 1, working, checking, done
              transition load : empty -> working when offered
              transition end : working -> checking when cut
              transition redo : checking[1, 2] -> working
              transition pass : checking[1, 2] -> done
              transition unload : done -> empty on taken
            }
            module Station(cycle) {
              input event taken
              input condition offered
              output event take = ctl.take
              output condition ready = ctl.ready
              instance ctl : Control
              instance tool : Tool(cycle)
              connect taken -> ctl.taken
              connect offered -> ctl.offered
              connect ctl.work -> tool.go
              connect tool.resting -> ctl.cut
            }
            """;

    private Lines() {}

    /** Returns a line whose exit takes any number of parts, and does this with each. */
    static String endless(int stations, int cycle, String outcome) {
        return line(stations, cycle, "place heap transition pick : free -> busy " + outcome + " when offered");
    }

    /** Returns a line whose exit takes only so many parts, after which the line fills up and stops. */
    static String wearing(int stations, int cycle, int parts) {
        return line(stations, cycle, "place life = " + parts + " transition pick : free + life -> busy when offered");
    }

    private static String line(int stations, int cycle, String pick) {
        StringBuilder text = new StringBuilder(MODULES)
                .append("module Exit { input condition offered output event take = pick place free = 1, busy\n")
                .append(pick)
                .append(" transition drop : busy[2, inf] -> free }\n")
                .append("configuration Line { instance s0 : Feeder(%d)\n".formatted(cycle));
        for (int index = 1; index <= stations + 1; index++) {
            text.append("instance s%d : %s\n"
                            .formatted(index, index > stations ? "Exit" : "Station(" + (cycle + index) + ")"))
                    .append("connect s%d.ready -> s%d.offered\n".formatted(index - 1, index))
                    .append("connect s%d.take -> s%d.taken\n".formatted(index, index - 1));
        }
        return text.append("}\n").toString();
    }
}
