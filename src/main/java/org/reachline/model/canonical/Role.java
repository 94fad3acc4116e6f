package org.reachline.model.canonical;

/** What a vertex or an edge of a task's graph stands for. */
enum Role {
    CONFIGURATION,
    INSTANCE,
    PLACE,
    TRANSITION,
    TRIGGER,
    INVARIANT,
    SWITCH,
    KEPT_PLACE,
    FAMILY,
    KEPT_FAMILIES,
    NOT,
    AND,
    OR,
    COMPARISON,
    SUM,
    PART,
    TAKE,
    PUT,
    TEST,
    SOURCE,
    TARGET,
    CLAIM,
    OPERAND;

    long hash() {
        return Hashes.mix(0, name().hashCode());
    }

    long hash(long detail) {
        return Hashes.mix(hash(), detail);
    }
}
