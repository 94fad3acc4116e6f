package org.reachline.model.language.syntax;

import java.util.Collection;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.diagnostic.Spelling;

/** A name, and where it is written. */
public record Name(String text, Location location) {
    public ModelException error(String cause) {
        return new ModelException(location, cause);
    }

    /** Returns the error for a name that is none of the candidates, with the nearest as a suggestion. */
    public ModelException unknown(String kind, Collection<String> candidates) {
        return error("unknown " + kind + " " + this + Spelling.suggestion(text, candidates));
    }

    public ModelException repeats(Name first) {
        return error(this + " is repeated; it first stands at " + first.location);
    }

    @Override
    public String toString() {
        return "'" + text + "'";
    }
}
