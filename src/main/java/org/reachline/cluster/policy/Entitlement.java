package org.reachline.cluster.policy;

/** Which cores one run of a task may have for now. */
public enum Entitlement {
    NONE,

    /** One that no run which is due can use. */
    ONE_IDLE_CORE,

    IDLE_CORES,

    /** It competes for them in its task's name. */
    DUE
}
