package org.reachline.cli;

/** Small models that take the usual paths through the code, for making later starts fast. */
final class SampleModels {
    private SampleModels() {}

    static String net(int tokens) {
        return """
            <pnml><net id="net" type="http://www.pnml.org/version-2009/grammar/ptnet"><page id="page">
              <place id="left"><initialMarking><text>%1$d</text></initialMarking></place>
              <place id="right"><initialMarking><text>%1$d</text></initialMarking></place>
              <place id="once"><initialMarking><text>1</text></initialMarking></place>
              <place id="moved"/>
              <transition id="move"/><arc id="from" source="right" target="move"/>
              <arc id="to" source="move" target="moved"/>
              <transition id="take"/><arc id="arc" source="left" target="take"/>
            </page></net></pnml>
            """.formatted(tokens);
    }

    static String line(int parts) {
        return """
            module Feeder(parts) {
              input condition clear
              output event sent = send
              place stock = parts
              transition send : stock[1, 2] -> when clear
            }
            module Belt {
              input event part
              output condition clear = empty
              place empty = 1, full
              transition load : empty -> full on part
              transition pass : full[2, inf] -> empty
            }
            configuration Day {
              instance feeder : Feeder(%d)
              instance belt : Belt
              connect feeder.sent -> belt.part
              connect belt.clear -> feeder.clear
              invariant stocked : feeder.stock >= 1 or not belt.full
            }
            configuration Night extends Day {}
            initial Day
            switch dusk : Day -> Night keep belt
            """.formatted(parts);
    }

    /** This is so large and finely timed that walks and proofs get it first. Its takt fails in the slowest recipe. */
    static String lineInMilliseconds() {
        return """
            unit 1ms
            import standard
            constant DWELL = 1s
            mode Recipe = Bake[k in 1..5](DWELL = k * 800ms)
            module Control {
              input condition offered, at_end, at_home
              input required event taken
              output condition push = pushing or holding
              output condition ready = done
              output event took = start
              place idle = 1, pushing, holding, leaving, done
              transition start : idle -> pushing when offered
              transition hold : pushing -> holding when at_end
              transition leave : holding[DWELL, inf] -> leaving
              transition rest : leaving -> done when at_home
              transition give : done -> idle on taken
            }
            module Ram {
              input condition run
              output condition at_home = home
              output condition at_end = out
              place home = 1, extending, out, retracting
              transition extend : home -> extending when run
              transition arrive : extending[350ms, 351ms] -> out
              transition retract : out -> retracting when not run
              transition back : retracting[350ms, 351ms] -> home
            }
            module Station {
              input condition offered
              input event taken
              output condition ready = control.ready
              output event took = control.took
              instance control : Control
              instance ram : Ram
              instance dog : Watchdog(5s)
              connect offered -> control.offered
              connect taken -> control.taken
              connect control.push -> ram.run, dog.busy
              connect ram.at_end -> control.at_end
              connect ram.at_home -> control.at_home
            }
            module Ends {
              input condition offered
              output condition ready = stock
              output event took = ship
              place stock = 1, dock = 1
              transition ship : dock[100ms, inf] -> dock when offered
            }
            configuration Line[Recipe] {
              instance ends : Ends
              instance station[1..2] : Station
              connect ends.ready -> station[1].offered
              connect station[1].ready -> station[2].offered
              connect station[2].took -> station[1].taken
              connect station[2].ready -> ends.offered
              connect ends.took -> station[2].taken
              property takt : ends.ship leads to ends.ship within 4500ms
            }
            switch change : any Recipe -> any Recipe when station[2].control.done
            allow no_standstill
            """;
    }
}
