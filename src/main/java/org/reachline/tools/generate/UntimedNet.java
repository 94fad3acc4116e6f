package org.reachline.tools.generate;

import com.google.common.base.Splitter;
import java.util.LinkedHashMap;
import java.util.Map;

/** Place/transition nets of any size, written as PNML so that other model checkers can read them too. */
public enum UntimedNet {
    /** The Kanban system of Ciardo and Tilgner: four cells with rework, and so many cards for each. */
    KANBAN,
    /** So many dining philosophers, who take either fork first. It has 3^n states. */
    PHILOSOPHERS,
    /** So many machines in a row, with a buffer for two parts between neighbours. It has 3^(2n-1) states. */
    LINE;

    String pnml(int size) {
        NetText net = new NetText();
        switch (this) {
            case KANBAN -> kanban(net, size);
            case PHILOSOPHERS -> philosophers(net, size);
            case LINE -> line(net, size);
        }
        return net.pnml();
    }

    private static void kanban(NetText net, int cards) {
        for (int cell = 1; cell <= 4; cell++) {
            net.tokens.put("cards" + cell, cards);
            net.transition("redo" + cell, "machine" + cell, "rework" + cell);
            net.transition("back" + cell, "rework" + cell, "machine" + cell);
            net.transition("pass" + cell, "machine" + cell, "done" + cell);
        }
        net.transition("enter", "cards1", "machine1");
        net.transition("split", "done1 cards2 cards3", "cards1 machine2 machine3");
        net.transition("join", "done2 done3 cards4", "cards2 cards3 machine4");
        net.transition("leave", "done4", "cards4");
    }

    private static void philosophers(NetText net, int seats) {
        for (int seat = 0; seat < seats; seat++) {
            String left = " fork" + seat;
            String right = " fork" + (seat + 1) % seats;
            net.tokens.put("fork" + seat, 1);
            net.tokens.put("thinks" + seat, 1);
            net.transition("leftFirst" + seat, "thinks" + seat + left, "hasLeft" + seat);
            net.transition("rightFirst" + seat, "thinks" + seat + right, "hasRight" + seat);
            net.transition("rightNext" + seat, "hasLeft" + seat + right, "eats" + seat);
            net.transition("leftNext" + seat, "hasRight" + seat + left, "eats" + seat);
            net.transition("finish" + seat, "eats" + seat, "thinks" + seat + left + right);
        }
    }

    private static void line(NetText net, int machines) {
        for (int at = 0; at < machines; at++) {
            boolean first = at == 0;
            boolean last = at == machines - 1;
            net.tokens.put("idle" + at, 1);
            net.transition(
                    "load" + at,
                    "idle" + at + (first ? "" : " parts" + (at - 1)),
                    "busy" + at + (first ? "" : " room" + (at - 1)));
            net.transition("finish" + at, "busy" + at, "done" + at);
            net.transition(
                    "unload" + at, "done" + at + (last ? "" : " room" + at), "idle" + at + (last ? "" : " parts" + at));
            net.tokens.replace("room" + at, 2);
        }
    }

    /** A net being written. A place exists once something names it. */
    private static final class NetText {
        private final Map<String, Integer> tokens = new LinkedHashMap<>();
        private final StringBuilder transitions = new StringBuilder();
        private final StringBuilder arcs = new StringBuilder();

        /** Adds a transition. Spaces separate the places on each side. */
        void transition(String name, String takes, String puts) {
            transitions.append("<transition id=\"%s\"/>\n".formatted(name));
            Splitter.on(' ').split(takes).forEach(place -> arc(place, place, name));
            Splitter.on(' ').split(puts).forEach(place -> arc(place, name, place));
        }

        private void arc(String place, String source, String target) {
            tokens.putIfAbsent(place, 0);
            arcs.append("<arc id=\"%1$s-%2$s\" source=\"%1$s\" target=\"%2$s\"/>\n".formatted(source, target));
        }

        String pnml() {
            StringBuilder places = new StringBuilder();
            tokens.forEach((place, count) ->
                    places.append("<place id=\"%s\"><initialMarking><text>%s</text></initialMarking></place>\n"
                            .formatted(place, count)));
            return """
                    <?xml version="1.0"?>
                    <pnml xmlns="http://www.pnml.org/version-2009/grammar/pnml">
                    <net id="net" type="http://www.pnml.org/version-2009/grammar/ptnet"><page id="page">
                    %s%s%s</page></net></pnml>
                    """.formatted(places, transitions, arcs);
        }
    }
}
