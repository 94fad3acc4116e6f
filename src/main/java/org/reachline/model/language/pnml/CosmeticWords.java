package org.reachline.model.language.pnml;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Picks out what may be a setting among the parts and attributes of a node's layout or name. Notes are prose. */
final class CosmeticWords {
    private static final Set<String> SEARCHED = Set.of("graphics", "name", "arcpath");

    /** Layout has these too: positions, locks and bounding boxes. */
    private static final Set<String> LAYOUT = Set.of("x", "y", "readonly", "bound");

    /** Anywhere else a weight is that of a line or a font. */
    private static final Set<String> WEIGHTED = Set.of("arc", "inscription");

    private final boolean searched;
    private final boolean weighted;

    /** For one cosmetic label of a node, or of another label. */
    CosmeticWords(String owner, String label) {
        searched = SEARCHED.contains(label);
        weighted = WEIGHTED.contains(owner);
    }

    /** Whether a part is a setting as a whole. One with a position only says where something is drawn. */
    boolean isSetting(Element part) {
        return searched && !part.attributes().containsKey("x") && isKnown(Setting.key(part));
    }

    /** Returns an element with those attributes of a part that may be settings, if it has any. */
    Optional<Element> settingsIn(Element part) {
        Map<String, String> known = Maps.filterEntries(
                part.attributes(), attribute -> searched && isSetting(attribute.getKey(), attribute.getValue()));
        return known.isEmpty()
                ? Optional.empty()
                : Optional.of(new Element("graphics", Map.copyOf(known), "", List.of(), part.location()));
    }

    private boolean isSetting(String attribute, String value) {
        String key = Setting.key(attribute);
        return isKnown(key)
                || (Extension.namesAKind(key) && !Element.VALUE_HOLDERS.contains(key) && isKnown(Setting.key(value)));
    }

    private boolean isKnown(String key) {
        return !LAYOUT.contains(key)
                && Stream.of(Extension.values())
                        .anyMatch(extension -> extension.isNamedBy(key) && (weighted || extension != Extension.WEIGHT));
    }
}
