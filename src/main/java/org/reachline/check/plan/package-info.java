/** Decides how one task is answered: from a stored result or stored markings, by composition or by exploration. */
package org.reachline.check.plan;
