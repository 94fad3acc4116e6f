package org.reachline.model.language.pnml;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Pattern;
import org.reachline.model.Location;

/** An arc between two ids that are not yet resolved. */
record ArcNode(String source, String target, Kind kind, int weight, Location location) {
    private static final Pattern ANY_AGE = Pattern.compile("\\[\\s*0\\s*,\\s*inf\\s*\\)");
    private static final Set<String> ATTRIBUTES =
            Set.of("id", "name", "source", "target", "type", "arctype", "inscription", "weight");

    enum Kind {
        ORDINARY,
        INHIBITOR,
        READ
    }

    static ArcNode of(Element node, TokenCounts counts) {
        Labels.requireOnly(node, "inscription", "type", "arctype", "weight", "hlinscription");
        Kind kind = kind(node);
        int weight = weight(node, counts);
        List<Setting> settings = Setting.of(node, ATTRIBUTES);
        Extension.READ_ARC.refuseUnless(node, settings, _ -> kind == Kind.READ);
        Extension.INHIBITOR_ARC.refuseUnless(node, settings, _ -> kind == Kind.INHIBITOR);
        Extension.WEIGHT.refuseUnless(node, settings, use -> use.value().matches(weight + "(\\.0*)?"));
        Extension.refuse(
                node,
                settings,
                Extension.OTHER_ARC,
                Extension.COLOURS,
                Extension.DELAY,
                Extension.GUARD,
                Extension.PRIORITY);
        Extension.refuseInToolData(node, settings, Extension.READ_ARC, Extension.INHIBITOR_ARC, Extension.WEIGHT);
        if (kind == Kind.INHIBITOR && weight == 0) {
            throw node.error("inhibitor " + node + " has weight 0, which editors read in different ways");
        }
        return new ArcNode(node.required("source"), node.required("target"), kind, weight, node.location());
    }

    private static Kind kind(Element node) {
        Optional<Kind> type = node.label("type").map(label -> kind(node, label));
        Optional<Kind> arcType = node.label("arctype").map(label -> kind(node, label));
        if (type.isPresent() && arcType.isPresent() && !type.equals(arcType)) {
            throw node.error(node + " has two different types");
        }
        return type.orElse(arcType.orElse(Kind.ORDINARY));
    }

    private static Kind kind(Element node, String label) {
        String type = label.toLowerCase(Locale.ROOT);
        return switch (type) {
            case "normal", "regular", "timed" -> Kind.ORDINARY;
            case "inhibitor", "inhibition", "tapninhibitor" -> Kind.INHIBITOR;
            case "read", "test" -> Kind.READ;
            default ->
                throw node.error(node + " is a " + type + " arc; only ordinary, inhibitor and read arcs are supported");
        };
    }

    /** TAPAAL's own format puts an age interval, or a 1, in the inscription, and the weight beside it. */
    private static int weight(Element node, TokenCounts counts) {
        Optional<String> inscription =
                node.label("inscription").filter(ANY_AGE.asMatchPredicate().negate());
        if (inscription
                .filter(value -> value.startsWith("[") || value.startsWith("("))
                .isPresent()) {
            throw node.error(node + " has the time interval " + inscription.get() + ": " + Labels.TIMED);
        }
        OptionalInt dots = DotTerms.count(node, "hlinscription");
        int inscribed =
                inscription.map(value -> counts.read(node, "weight", value)).orElse(dots.orElse(1));
        int weight = node.label("weight")
                .map(value -> counts.read(node, "weight", value))
                .orElse(inscribed);
        if ((inscribed != 1 && inscribed != weight) || dots.orElse(weight) != weight) {
            throw node.error(node + " has two different weights");
        }
        return weight;
    }
}
