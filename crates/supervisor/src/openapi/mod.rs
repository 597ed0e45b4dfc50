//! The OpenAPI document of the control API. Its schemas have no unions, which code generators handle poorly.

mod bodies;

use schemars::generate::SchemaSettings;
use schemars::transform::RecursiveTransform;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::{Map, Value, json};
use wildgate_api::{
    FORCED_DRAWS_PATH, ForcedDrawReceipt, ForcedDrawRequest, PROBLEM_CONTENT_TYPE, ROUNDS_PATH, RoundReceipt,
};
use wildgate_control::attribution::TestResult;
use wildgate_findings::FindingList;
use wildgate_scenario::fault::FaultFields;

/// Turns a union of constants into an `enum`, and any other union into a value of any type.
fn flatten_union(schema: &mut Schema) {
    let Some(Value::Array(variants)) = schema.remove("oneOf") else { return };
    let constants: Option<Vec<_>> = variants.iter().map(|variant| variant.get("const").cloned()).collect();
    if let Some(constants) = constants {
        schema.insert("type".into(), "string".into());
        schema.insert("enum".into(), constants.into());
    }
}

/// Turns the union of a reference and null into a nullable reference.
fn flatten_option(schema: &mut Schema) {
    if let Some(Value::Array(variants)) = schema.remove("anyOf") {
        schema.insert("allOf".into(), variants[..1].into());
        schema.insert("nullable".into(), true.into());
    }
}

/// OpenAPI has no unsigned formats, and generators take an unknown one for 32 bits.
fn widen_unsigned(schema: &mut Schema) {
    if schema.get("format").and_then(Value::as_str).is_some_and(|format| format.starts_with("uint")) {
        schema.insert("format".into(), "int64".into());
    }
}

/// An optional boolean query parameter.
fn describe_flag(name: &str, description: &str) -> Value {
    json!({"name": name, "in": "query", "description": description, "schema": {"type": "boolean"}})
}

struct DocumentBuilder {
    generator: SchemaGenerator,
    paths: Map<String, Value>,
}

impl DocumentBuilder {
    fn describe_content<T: JsonSchema>(&mut self, content_type: &str) -> Value {
        json!({content_type: {"schema": self.generator.subschema_for::<T>()}})
    }

    /// Returns the operation, for its parameters and its request body.
    fn add_operation<Response: JsonSchema>(
        &mut self,
        method: &str,
        path: &str,
        id: &str,
        summary: &str,
    ) -> &mut Value {
        let responses = json!({
            "200": {"description": "Success", "content": self.describe_content::<Response>("application/json")},
            "default": {
                "description": "The `detail` names the cause",
                "content": self.describe_content::<bodies::ProblemBody>(PROBLEM_CONTENT_TYPE),
            },
        });
        let operation = &mut self.paths.entry(path).or_insert(json!({}))[method];
        *operation = json!({"operationId": id, "summary": summary, "responses": responses});
        operation
    }

    fn add_post<Request: JsonSchema, Response: JsonSchema>(&mut self, path: &str, id: &str, summary: &str) {
        let body = json!({"required": true, "content": self.describe_content::<Request>("application/json")});
        self.add_operation::<Response>("post", path, id, summary)["requestBody"] = body;
    }

    fn add_routes(&mut self) {
        use bodies::{
            EmptyBody, FaultListBody, FaultReferenceBody, NetworkDescriptorBody, NetworkStateBody,
            TimelineBody,
        };
        self.add_operation::<NetworkDescriptorBody>(
            "get",
            "/v1/descriptor",
            "get_descriptor",
            "The network's addresses, as the caller reaches them",
        )["parameters"] = json!([describe_flag(
            "majority",
            "Answers 503 unless this machine reaches machines with more than half of the validators.",
        )]);
        self.add_operation::<NetworkStateBody>(
            "get",
            "/v1/network",
            "get_network",
            "The nodes and the faults in force, as `wildgate status --json` prints them",
        )["parameters"] = json!([describe_flag(
            "catch_up",
            "On several machines, a validator is pending until it has the records that are confirmed by now.",
        )]);
        self.add_operation::<TimelineBody>(
            "get",
            "/v1/timeline",
            "get_timeline",
            "Throughput, latency and faults over time",
        )["description"] = "It has the `samples`, `outages` and `leader_turns` of a run's report, the last 4,000 \
            `faults`, and the scenario's `upcoming_faults` and `unfired_faults`. The latest 1,000 faults keep \
            their first 100 `selected_requests`."
            .into();
        self.add_operation::<FaultListBody>("get", "/v1/faults", "list_faults", "The faults in force");
        let request_id = json!({
            "name": "request_id",
            "in": "query",
            "description": "A request that repeats the value of one of the last 64 changes nothing, and gets the same fault id.",
            "schema": {"type": "integer", "format": "int64", "minimum": 0, "maximum": u32::MAX},
        });
        self.add_post::<FaultFields, FaultReferenceBody>(
            "/v1/faults",
            "start_fault",
            "Starts a fault, and answers once it is in force",
        );
        self.paths["/v1/faults"]["post"]["parameters"] = json!([request_id]);
        self.add_operation::<EmptyBody>(
            "delete",
            "/v1/faults",
            "heal_network",
            "Ends all faults and cancels scheduled ones",
        )["parameters"] = json!([request_id]);
        let id = json!({"name": "id", "in": "path", "required": true, "schema": {"type": "integer", "format": "int64"}});
        self.add_operation::<FaultReferenceBody>(
            "delete",
            "/v1/faults/{id}",
            "end_fault",
            "Ends one fault",
        )["parameters"] = json!([id, request_id]);
    }

    fn add_test_control_routes(&mut self) {
        let description = "Only the findings on this record key. A trailing `*` matches a prefix.";
        let key =
            json!({"name": "key", "in": "query", "description": description, "schema": {"type": "string"}});
        let summary = "The findings about the app so far";
        self.add_operation::<FindingList>("get", "/v1/findings", "list_findings", summary)["parameters"] =
            json!([key, describe_flag("final", "Evaluates the app as if it had exited, and does not wait.")]);
        let summary = "The app's requests as JSON lines; a page is empty only at the end of the trace";
        let description = "The `Wildgate-Trace-Offset` of the previous page";
        let schema = json!({"type": "integer", "format": "int64", "minimum": 0});
        let operation = self.add_operation::<String>("get", "/v1/trace", "read_trace", summary);
        operation["responses"]["200"]["content"] =
            json!({"application/jsonl": {"schema": {"type": "string"}}});
        operation["responses"]["200"]["headers"] = json!({"Wildgate-Trace-Offset": {"schema": schema}});
        operation["parameters"] =
            json!([{"name": "offset", "in": "query", "description": description, "schema": schema}]);
        let summary = "Releases the next round; it requires beacon_mode = \"on_demand\"";
        self.add_operation::<RoundReceipt>("post", ROUNDS_PATH, "advance_round", summary);
        let summary = "Chooses the outcome of the next draw on a key; it requires allow_forced_draws";
        self.add_post::<ForcedDrawRequest, ForcedDrawReceipt>(FORCED_DRAWS_PATH, "force_draw", summary);
        let summary = "Names the test that has used some record keys, and lists the faults that it has met";
        self.add_post::<TestResult, bodies::TestReportBody>("/v1/tests", "report_test", summary);
        self.paths["/v1/tests"]["post"]["description"] =
            "Call it when a test ends. The test's name then appears \
            beside the requests and findings on its keys. Its faults are found among the last 20,000 \
            selections, of which a gateway reports 2,000 a second."
                .into();
    }
}

pub(crate) fn build_openapi_document() -> Value {
    let mut settings = SchemaSettings::openapi3();
    settings.transforms.insert(0, Box::new(RecursiveTransform(flatten_union)));
    settings.transforms.insert(0, Box::new(RecursiveTransform(flatten_option)));
    settings.transforms.push(Box::new(RecursiveTransform(widen_unsigned)));
    let mut builder = DocumentBuilder { generator: settings.into_generator(), paths: Map::new() };
    builder.add_routes();
    builder.add_test_control_routes();
    json!({
        "openapi": "3.0.3",
        "info": {
            "title": "Wildgate control API",
            "description": include_str!("description.md"),
            "version": env!("CARGO_PKG_VERSION"),
        },
        "security": [{"control_token": []}],
        "paths": builder.paths,
        "components": {
            "schemas": builder.generator.take_definitions(true),
            "securitySchemes": {"control_token": {"type": "http", "scheme": "bearer"}},
        },
    })
}
