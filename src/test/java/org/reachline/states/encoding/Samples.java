package org.reachline.states.encoding;

import org.reachline.model.task.Task;
import org.reachline.testing.Models;

/** Models of a chosen size. */
final class Samples {
    private Samples() {}

    /** Returns a chain of two-tool stations with timers. */
    static String timedLine(int stations) {
        StringBuilder text = new StringBuilder("""
                module Tool(cycle) {
                  input event go
                  output condition rest = idle
                  place idle = 1, probing, cutting
                  transition start : idle -> probing on go
                  transition skip : probing -> idle
                  transition cut : probing -> cutting
                  transition done : cutting[cycle, inf] -> idle
                }
                module Control {
                  input event taken
                  input condition offered, rest1, rest2
                  output event take = load
                  output condition ready = done
                  place empty = 1, working, done
                  transition load : empty -> working when offered
                  transition end : working[1, inf] -> done when rest1 and rest2
                  transition unload : done -> empty on taken
                }
                module Station(first, second) {
                  input event taken
                  input condition offered
                  output event take = control.take
                  output condition ready = control.ready
                  instance control : Control instance drill : Tool(first) instance gauge : Tool(second)
                  connect taken -> control.taken connect offered -> control.offered
                  connect control.take -> drill.go, gauge.go
                  connect drill.rest -> control.rest1 connect gauge.rest -> control.rest2
                }
                module Feeder {
                  input event taken
                  output condition ready = full
                  place waiting = 1, full
                  transition arrive : waiting[1, inf] -> full
                  transition miss : waiting[1, inf] -> waiting
                  transition give : full -> waiting on taken
                }
                module Exit {
                  input condition offered
                  output event take = pick
                  place free = 1, busy
                  transition pick : free -> busy when offered
                  transition drop : busy[1, 1] -> free
                }
                configuration Line { instance s0 : Feeder
                """);
        for (int index = 1; index <= stations + 1; index++) {
            String module = index > stations ? "Exit" : "Station(%d, 2)".formatted(index + 1);
            text.append("instance s%1$d : %3$s connect s%2$d.ready -> s%1$d.offered connect s%1$d.take -> s%2$d.taken\n"
                    .formatted(index, index - 1, module));
        }
        return text + "}\n";
    }

    /** Returns the same chain without its timers. */
    static String line(int stations) {
        return timedLine(stations).replaceAll("\\[.*?]", "");
    }

    /** Returns cells that each move their tokens round three places, and take turns with a shared one. */
    static String cells(int cells, int tokens) {
        StringBuilder text = new StringBuilder("place free = 1\n");
        for (int cell = 0; cell < cells; cell++) {
            text.append("""
                    place a%1$d = %2$d, b%1$d, c%1$d
                    transition ab%1$d : a%1$d -> b%1$d
                    transition bc%1$d : b%1$d + free -> c%1$d + free
                    transition ca%1$d : c%1$d -> a%1$d
                    """.formatted(cell, tokens));
        }
        return net(text.toString());
    }

    /** Returns a model of one instance, {@code n}, of a module with this body. */
    static String net(String body) {
        return "module N { " + body + " } configuration C { instance n : N }";
    }

    static Task task(String text) {
        return Task.of(Models.parse(text));
    }
}
