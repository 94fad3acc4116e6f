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
}
