// Short names for the types generated from the gateway's OpenAPI description.

import type { components } from "./openapi.js";

type Schemas = components["schemas"];
type Replacing<T, Field, Value> = { [K in keyof T]: K extends Field ? Value : T[K] };

export type Account = Schemas["Account"];
export type Anchor = Schemas["Anchor"];
export type BatchReply = Schemas["BatchReply"];
export type BatchRequest = Schemas["BatchRequest"];
export type Block = Schemas["Block"];
export type BlockPath = Schemas["BlockPath"];
export type Bundle = Schemas["Bundle"];
export type History = Replacing<Schemas["History"], "transfers", Transfer[]>;
export type Lineage = Schemas["Lineage"];
export type Opening = Schemas["Opening"];
export type Present = Schemas["Present"];
export type Payable = Schemas["Payable"];
export type Problem = Schemas["Problem"];
export type Receipt = Schemas["Receipt"];
export type Reorg = Schemas["Reorg"];
export type Result = Schemas["Result"];
export type Settings = Schemas["Settings"];
export type Status = Schemas["Status"];
export type Tenure = Schemas["Tenure"];
export type Tenures = Schemas["Tenures"];
/** A `valid_until` above 2^53 is a decimal string, as amounts are. A bigint would let any payer make `JSON.stringify` throw. */
export type Transfer = Replacing<Schemas["Transfer"], "valid_until", number | string>;

/** The most transfers that one batch may hold. */
export const MAX_BATCH = 8192;
