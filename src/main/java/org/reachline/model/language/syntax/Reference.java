package org.reachline.model.language.syntax;

import java.util.List;
import java.util.StringJoiner;
import org.reachline.model.Location;

/** One name, or several joined by dots. */
public record Reference(List<Name> parts) implements Operand {
    public Name first() {
        return parts.get(0);
    }

    public Name last() {
        return parts.get(parts.size() - 1);
    }

    public boolean isLocal() {
        return parts.size() == 1;
    }

    public String text() {
        StringJoiner text = new StringJoiner(".");
        for (Name part : parts) {
            text.add(part.text());
        }
        return text.toString();
    }

    @Override
    public Location location() {
        return first().location();
    }
}
