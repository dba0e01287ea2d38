// Decides whether an option, a token, a `welcome` or a saved slot is of the user to whom a client's calls belong.
//
// With `--login-file`, the cluster's subject is a prefix and the token's `sub`, and only a `welcome` tells that prefix.

import type { SavedState, SavedSubject, Subject } from "./stored-value.ts";
import type { TokenClaims } from "./token.ts";

/** An earlier library saved no `clusterSubject`, and accepted only a `welcome` with `subject`. */
export function readSavedSubject(state: SavedState): SavedSubject {
  const wasWelcomed = (state.epoch ?? state.cursor) !== undefined;
  const { subject, issuer, clusterSubject = wasWelcomed ? subject : undefined } = state;
  return { subject, issuer, clusterSubject };
}

/** Returns whether the mutations of `slot` are known to be those of `client`'s user. */
export function canAdoptMutations(client: SavedSubject, slot: SavedSubject): boolean {
  if (slot.subject === undefined) return true;
  if (slot.subject !== client.subject) return false;
  if (slot.clusterSubject !== undefined && client.clusterSubject !== undefined)
    return slot.clusterSubject === client.clusterSubject;
  if (slot.issuer === undefined) return slot.clusterSubject === undefined;
  return client.issuer === undefined ? client.clusterSubject === slot.subject : client.issuer === slot.issuer;
}

/** Each `accept` method returns `false` for another user. */
export class ClientSubject {
  /**
   * Whether the saved state has an owner that this client has not proved to be. The proof is an option that equals the
   * cluster's subject, a first token of the saved issuer, or a `welcome`. Until then, the client leaves what earlier
   * clients saved as it is.
   */
  isUnverified: boolean;
  /** The claims of the last accepted token. */
  private claims: TokenClaims | undefined;
  private hasOption = false;

  constructor(readonly saved: SavedSubject = {}) {
    this.isUnverified = this.isKnown;
  }

  get hasToken(): boolean {
    return this.claims !== undefined;
  }

  /** The token's issuer, while a state of release 0.4.0 has none to compare it with. Only a `welcome` proves it. */
  get unprovenIssuer(): string | undefined {
    return this.isUnverified && this.saved.issuer === undefined ? this.claims?.iss : undefined;
  }

  get tokenIssuer(): string | undefined {
    return this.claims?.iss;
  }

  get isKnown(): boolean {
    return this.saved.subject !== undefined;
  }

  /** `subject` is the option, or `null` for a client without a token. */
  acceptOption(subject: Subject): boolean {
    this.hasOption = true;
    if (!this.acceptName(subject)) return false;
    this.isUnverified = (this.saved.clusterSubject ?? subject) !== subject;
    return true;
  }

  acceptToken(claims: TokenClaims): boolean {
    const { saved } = this;
    if (claims.sub !== (this.claims ?? claims).sub) return false;
    // The requests so far belong to the user of a token that no node has accepted.
    if (this.isUnverified && claims.iss !== (this.claims ?? claims).iss) return false;
    if (this.acceptName(claims.sub)) {
      // Only the cluster's own tokens have no issuer, and their subjects have no prefix.
      const isClusterSubject = claims.iss === "" && claims.sub === saved.clusterSubject;
      if (saved.clusterSubject === undefined || isClusterSubject) saved.issuer ??= claims.iss;
      const isSameIssuer = claims.iss === saved.issuer;
      if (this.claims === undefined) this.isUnverified = !isSameIssuer;
      // Two issuers may share their subjects, which only a comparison of two `welcome` frames shows.
      if (!isSameIssuer && saved.clusterSubject === undefined) return false;
    } else if (!(this.hasOption && saved.subject?.endsWith(claims.sub))) {
      return false;
    }
    this.claims = claims;
    return true;
  }

  acceptWelcome(subject: string | null): boolean {
    const { saved, claims } = this;
    const hasPrefix = claims !== undefined && claims.sub === saved.subject && subject?.endsWith(claims.sub);
    if (!(hasPrefix || this.acceptName(subject))) return false;
    if (saved.clusterSubject !== undefined && saved.clusterSubject !== subject) return false;
    saved.clusterSubject = subject;
    if (claims && claims.sub === saved.subject) saved.issuer = claims.iss;
    this.isUnverified = false;
    return true;
  }

  private acceptName(subject: Subject): boolean {
    if (this.saved.subject === undefined) this.saved.subject = subject;
    return subject === this.saved.subject;
  }
}
